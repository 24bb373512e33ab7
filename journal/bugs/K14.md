# K14: a backup that holds only an invitation cannot recover its channel

**Found by.** the documents of 0.3.0, and the fault simulator.

**Symptom.** After such a restore the contact is `invited` again, and messages in both directions wait until `contact replace`.

**Cause.** The restored node knows neither the contact's key nor the channel's. The contact has erased the invitation's secret, for forward secrecy, so the two share nothing from which an address could derive.

**Fix.** Partly. A team connects the two again, and a list then finds its member ([K20](K20.md)). A full fix needs a new permanent chain from the invitation, on which a contact without answers states its key. That protocol change was not tried.

**Cost.** None.

**Test.** `ExclusionTest.listMemberWhoseInvitationARestoreRevivedIsFoundByItsTerm`; `OpenContactBugTest` shows the rest.
