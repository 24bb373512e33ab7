# adjusted-to-zero: a carrier deletes a copy whose count is adjusted to 0

**Found by:** a rerun of the test of [CA8](CA8.md), by a model: 41 of 42 messages arrived, in 1 run of 3.

**Symptom:** A carrier accepted a new message and did not hold it afterwards. A unit test had shown the same, and was first given a longer encounter.

**Cause:** The secret adjustment can take a handoff of one copy to 0, which removed the envelope with the half of the weight that came with it.

**Fix:** In the `zoned` design it stays as a cache copy. A demoted copy also keeps its urgent flag.

**Cost:** About 1.5% more copies after an author's first encounter.

**Test:** `HandoffTest.copyWhoseCountIsAdjustedToZeroStaysInTheCache`.
