# LD29: removing and unblocking a contact after a restore reports no loss

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** The contacts reconnected, but the peer learned of neither the restore nor the lost message.

**Cause.** `resetSession` requests the loss query only for an unconfirmed recovery, which the removal has erased.

**Fix.** None; the bug is open. The unblock must request the query.

**Cost.** None so far.

**Test.** `ContactIdentityTest.unblockAfterARestoreReportsLostMessages`, which is expected to fail.
