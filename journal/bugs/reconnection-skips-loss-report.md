# reconnection-skips-loss-report: a reconnection before the recovery hides what a restore has lost

**Found by.** An independent test of contacts, groups and restores in the candidate for 0.4.0, by a model.

**Symptom.** A restored phone exchanged a new invitation before its reset had reached the contact. The delivered messages that its backup lacked were never offered for sending again.

**Cause.** Only a reset made the sender ask about them, and the new session ended the reset.

**Fix.** A restored node whose unconfirmed reset ends in a new session asks for that query with notice 10.

**Cost.** One envelope, which is not renewed after 72 h. A contact that the backup lacks altogether is not asked.

**Test.** `ReconnectionTest.reconnectionBeforeTheRecoveryStillReportsLostMessages`.
