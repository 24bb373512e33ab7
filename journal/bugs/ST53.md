# ST53: deleting the first send keeps an expired resend and its text

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** A phone was off until its resend had expired. Both sends were `unconfirmed`, and deleting the first left the second.

**Cause.** The fix of [ST47](ST47.md) judged the resend by the confirmed time, and the listed state follows the wall clock.

**Fix.** The deletion uses the wall clock too.

**Cost.** If the clock jumps past the resend's expiry, deleting an earlier send also deletes that resend, which is then listed as `unconfirmed`.

**Test.** `MessageIdentityTest.deletingAnEarlierSendErasesAResendThatExpiredDuringAShutdown`; `deletion_keeps_expired_resend.py`.
