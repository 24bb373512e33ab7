# GR24: a new team member takes a contact's former name, and gets its private messages

**Found by.** An independent test of contacts, groups and restores in the candidate for 0.4.0, by a model.

**Symptom.** A second invitation renamed `bob`, and `send bob` still reached him. A team's creator then added another `bob`, who got the next private message.

**Cause.** `Channels.selectUnusedName` ignored former names, and also the name of an accepted invitation whose reconnection was pending.

**Fix.** Both count as used, so a member, an introduced contact, an offered group or an unblocked contact gets a suffix. Only the owner can reassign such a name.

**Cost.** One pass over the contacts for each offered name.

**Test.** `ReconnectionTest.teamMemberDoesNotTakeAFormerName` and `teamMemberDoesNotTakeTheNameOfAPendingReconnection`, `teammate_takes_former_name.py`.
