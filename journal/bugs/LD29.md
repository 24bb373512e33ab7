# LD29: removing and unblocking a contact after a restore reports no loss

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** The contacts reconnected, but the peer learned of neither the restore nor the lost message.

**Cause.** `resetSession` requests the loss query only for an unconfirmed recovery, which the removal has erased.

**Fix.** The request no longer depends on the ended session: each first handshake in the 30 days after a restore is followed by one. That also covers a backup that lacks the contact. Queries, answers and requests are renewed when they expire, and are withdrawn when their device is cut off.

**Cost.** One notice for each first handshake in those days, also to a new contact, whose node so learns the time of the restore.

**Test.** `ContactIdentityTest.unblockAfterARestoreReportsLostMessages`, `invitationAfterARestoreWithoutTheContactReportsLostMessages`, `expiredLossQueryIsRepeated`.
