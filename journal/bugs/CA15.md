# CA15: on a full disk, one copy evicts the whole cache or log

**Found by:** an independent test of the carrying core, by a model.

**Symptom:** A carrier kept 3 of 20,003 envelopes, and a relay none of 594 blocks.

**Cause:** `getCacheBudgetBytes` returned 0 without disk space, and both callers evicted down to it. A relay's failed write also deleted its newest
file.

**Fix:** The budget no longer depends on the disk. A phone refuses the copy, and frees one cache file for each encounter, as before. A relay drops its
oldest blocks for an upload, up to about that upload's size, and keeps the blocks before a failed write.

**Cost:** None.

**Test:** `AdmissionTest.copyThatArrivesOnAFullDiskDoesNotEvictTheCache` and `BlockLogTest.uploadOnAFullDiskDisplacesOnlyTheOldestBlocks`.
