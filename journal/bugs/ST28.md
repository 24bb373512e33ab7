# ST28: a resend repeats a message whose record an earlier release dropped

**Found by.** An independent test of upgrades, by a model.

**Symptom.** After the upgrade, `receive` returned the resend of a message that it had returned before.

**Cause.** The floor of forgotten messages began at 0. Release 0.2.0 dropped every deleted message at its expiry, and stored a deleted team message without its team. Release 0.3.0 dropped a team's message at the retention or in a full inbox.

**Fix.** A store of 0.2.0 takes that floor from its floor of dropped records, and a deleted entry without a team also matches a team's resend. One of 0.3.0 refuses a team's resend from before the floor if the retention has passed, or the inbox is nearly full. The floor alone would refuse most resends from before the upgrade, because expired notices raise it too.

**Cost.** Such a resend is `refused` even if its message never arrived.

**Test.** MessageIdentityTest.teamResendIsRefusedIfAnEarlierReleaseMayHaveDroppedItsRecord (deleted in 4213e517). teamResendIsNotShownIfAnEarlierReleaseDeletedItsMessageWithoutTheTeam (deleted in 4213e517) covers the entry without a team.
