# GR37: a team member takes a contact's second former name

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** Invitations renamed `driver` to `bob`, and then to `bob 2027`. A team added another `bob`, who got the private messages to that name.

**Cause.** `Channels.renameKeepingName` keeps only the oldest name.

**Fix.** A contact keeps all its former names, and a merge passes those of the duplicate on. An invitation that is accepted under another contact's former name releases that name at once.

**Cost.** The names' bytes, until the owner renames the contact.

**Test.** `ContactIdentityTest.teamMemberDoesNotTakeTheSecondFormerName`, `nameOfAnAcceptedInvitationNoLongerFindsItsFormerHolder`.
