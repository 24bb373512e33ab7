# GR70: a former member's message from a backup stays `sent`, although nothing sends it

**Found by.** `tools/fault-test/run-short-test`, as `undelivered: ... is sent for n00` in one CI run.

**Symptom.** A member restores a backup with a pending team message, and has left or then leaves the team. The message showed `sent` or `queued` for each member until its expiry, but no copy was sent.

**Cause.** The fix of [K3](K3.md) removed the copies of such a message and left the message pending. The first guess, [GR58](GR58.md), was wrong: here the author is restored, and not the recipient.

**Fix.** The message ends at once as `unconfirmed`. Late receipts count, and it can be resent once its author is a member again. Dropping its recipients was rejected: one receipt would then make it `delivered`.

**Cost.** None.

**Test.** `MemberStateTest.messageFromTheBackupOfAFormerMemberIsUnconfirmed`, messageThatALeaveHasStoppedIsNotDeliveredByOneReceipt (since f9dde649: `MemberStateTest.messageOfALeaverThatRestoresIsNotDeliveredByOneReceipt`).
