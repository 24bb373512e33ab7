# GR80: an invited contact is not recovered if a team connects its phone first

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** After a restore, `bob` stayed `invited` and its messages expired, while the phone was `bob-2`.

**Cause.** A holder stated its key only after a day without an answer, and the team's channel answered.

**Fix.** A holder answers a restored node's request for a query with notice 11, which names the invitation. The invited contact becomes `reconnect_requested`, and accepting merges the two under its name. Merging without a question was rejected: the owner may have replaced that phone after the backup ([GR60](GR60.md)), and a merge cannot be undone.

**Cost.** A 9-byte notice for each used invitation, after each first handshake in the 30 days after a restore.

**Test.** `HolderKeyTest.holderThatATeamHasConnectedIsOfferedForItsInvitation` and `declineOfAHolderThatIsAnotherContactKeepsBoth`, `team_reconnection_strands_invited_contact.py`.
