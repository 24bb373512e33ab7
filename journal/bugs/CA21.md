# CA21: a relay finds the recipient of a handshake by an fsync in the next round

**Found by:** an independent test of carriers, relays and privacy, by a model.

**Symptom:** With fsyncs of 100 ms, the inviter's next hello took 122 ms, and a bystander's 3 ms.

**Cause:** The answer was sealed and committed at the start of the next round, which the relay chooses.

**Fix:** `DeliveryQueue` runs the channels' due tasks with each batch of downloads, so the batch's unconditional fsync covers the answer. The sealing still takes processing time.

**Cost:** None measured.

**Test:** `TimingLeakTest.answerToAHandshakeFromARelayNeedsNoSyncInTheNextRound`.
