# LD31: a resend is `delivered` while its message is held back

**Found by.** A review of [LD6](LD6.md).

**Symptom.** The recipient acknowledged the resend of a message that it was still holding back for its date.

**Cause.** A repeat was acknowledged at once.

**Fix.** Its entry is held, and released with the message.

**Cost.** None.

**Test.** resendOfAHeldMessageIsAcknowledgedOnlyAfterTheRelease (since f9dde649: `HeldMessageTest.resendOfAHeldMessageOutlivesItsFirstAttemptAndIsShownOnce`).
