# ST56: a team message of 0.2.0 that 0.3.0 resent is shown twice

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** The first send, on 0.2.0, was lost and later deleted. Its resend on 0.3.0 was shown. After the upgrade, `receive` returned the next resend.

**Cause.** As in [ST54](ST54.md), the packet omitted the ID that the recipient had. The position did not match either, probably because 0.3.0 sends the offset 0 for such a message.

**Fix.** That of ST54.

**Cost.** None.

**Test.** ResendMigrationTest.teamResendIsShownOnceIfAnEarlierResendHadAnotherPosition (deleted in 3169c042); `resend_of_0_2_0_team_message_repeats.py`.
