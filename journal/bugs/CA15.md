# CA15: on a full disk, one copy evicts the whole cache or log

**Found by:** an independent test of the carrying core, by a model.

**Symptom:** A carrier kept 3 of 20,003 envelopes, and a relay none of 594 blocks.

**Cause:** `getCacheBudgetBytes` returned 0 without disk space, and both callers evicted down to it. A relay's failed write also deleted its newest
file.

**Fix:** The budget no longer depends on the disk. A phone refuses the copy, and frees one cache file for each encounter, as before. A relay drops its
oldest blocks for an upload, up to about that upload's size, and keeps the blocks before a failed write.

**Cost:** None.

**Test:** `AdmissionTest.copyThatArrivesOnAFullDiskDoesNotEvictTheCache` and `BlockLogTest.uploadOnAFullDiskDisplacesOnlyTheOldestBlocks`.

**Later.** With a capacity of 1 GB, one cache file held a whole cache of 20,000 copies, and 1 remained. A file above 667 kB is now at most a quarter of the cache.
Test: `AdmissionTest.copyThatArrivesOnAFullDiskDoesNotEvictTheSmallCacheOfALargeStore`.

The same default let a gateway's index outgrow the service's heap of 64 MB, at 649,160 copies. A courier's code now keeps the default of 32 MB. Nothing bounds the index by the heap.
