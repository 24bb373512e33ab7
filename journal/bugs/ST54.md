# ST54: a resend without a record of its first send repeats after a new invitation

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** On 0.3.0, a first send was lost and deleted, and its resend was shown. After the upgrade, the recipient removed the sender and invited it again. The next resend was shown again.

**Cause.** The fix of [ST46](ST46.md) omitted the origin, which was the ID that the recipient had. A position does not match across channels.

**Fix.** The packet states that ID with the time 0, and the recipient compares both the ID and the position.

**Cost.** 13 bytes, as in every other resend. [ST55](ST55.md) remains.

**Test.** ResendMigrationTest.resendWithoutARecordOfTheFirstSendIsShownOnceAfterANewInvitation (deleted in 3169c042); `run_old_resend_matrix.py reinvite`.
