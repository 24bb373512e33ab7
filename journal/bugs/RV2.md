# RV2: a full store of the smallest capacity receives no message (open)

**Found by.** The tester of the fixes of the store, in the simulator's seeds 5000000001012 and 5000000001139.

**Symptom.** After the faults have ended, a new message stays `sent` through four direct encounters.

**Cause.** Not established. In both seeds the recipient has a capacity of 32,000 bytes, and refuses its own sends at that time because its store is full. At the end, its records take 9,193 and 9,297 of the 12,322 bytes that may be live, and received messages 2,637 and 2,245 of those. So it probably defers the message to keep its headroom. In the first seed only the relay is damaged, so damage is not needed.

**Fix.** None; no attempt was made, for lack of time. The next step is to find which check defers it, and why no read message is evicted.

**Test.** `SimulatorTest.fullMinimalStoreReceivesAMessage` and `fullMinimalStoreReceivesAMessageAfterARestore`, expected to fail.
