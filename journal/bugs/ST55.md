# ST55: a message that 0.3.0 showed as a resend repeats after a new invitation

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** As [ST54](ST54.md), but the sender has kept the first send.

**Cause.** The packet states the first ID, and the record of 0.3.0 has only the ID of the resend. The position was compared only on the same channel.

**Fix.** Partly. In a team, the position is compared for the author's device. A packet's own ID is also compared, for a resend that was still pending.
A further direct resend stays open: a packet has space for only one earlier ID, and the new contact's positions are unrelated to the removed one's.
Matching only the sequence number and the text would hide a different message with the same text, and a lost message is worse than a repeated one.
A direct message also repeats after a removal and a new invitation if the recipient deleted it on 0.3.0, or the sender deleted its first send there (`run_upgrade_resend_load.py 22 --reinvite`; no unit test).

**Cost.** None.

**Test.** ResendMigrationTest.teamResendIsShownOnceAfterANewInvitationIfAnEarlierReleaseShowedAResend (deleted in 3169c042) and pendingResendOfAnEarlierReleaseIsShownOnceAfterANewInvitation (deleted in 3169c042);
directResendIsShownOnceAfterANewInvitationIfAnEarlierReleaseShowedAResend (deleted in 3169c042) is expected to fail. `run_old_resend_matrix.py reinvite --control` still fails for the direct message.

**Outcome.** Fixed by [the upgrade](../upgrade.md): such a resend is a possible duplicate. Test: `ResendMigrationTest.resendAfterANewInvitationIsOnlyAPossibleDuplicate`.
