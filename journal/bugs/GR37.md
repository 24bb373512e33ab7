# GR37: a team member takes a contact's second former name

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** Invitations renamed `driver` to `bob`, and then to `bob 2027`. A team added another `bob`, who got the private messages to that name.

**Cause.** `Channels.renameKeepingName` keeps only the oldest name.

**Fix.** None; the bug is open. Keeping every former name changes the channel's record.

**Cost.** None so far.

**Test.** `ContactIdentityTest.teamMemberDoesNotTakeTheSecondFormerName`, which is expected to fail.
