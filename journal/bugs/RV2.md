# RV2: a full store of the smallest capacity receives no message (open)

**Found by.** The tester of the fixes of the store, in the simulator's seeds 5000000001012 and 5000000001139.

**Symptom.** After the faults have ended, a new message stays `sent` through four direct encounters.

**Cause.** Not established. In both seeds the recipient has a capacity of 32,000 bytes, and refuses its own sends at that time because its store is full. So it probably defers the message for lack of space. In the first seed only the relay is damaged, so damage is not needed.

**Fix.** None; no attempt was made, for lack of time. The next step is to list the recipient's live records.

**Test.** `SimulatorTest.fullMinimalStoreReceivesAMessage` and `fullMinimalStoreReceivesAMessageAfterARestore`, expected to fail.
