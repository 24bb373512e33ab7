# SR9: `receive` used up the reserve of a full disk

**Found by.** The tester of the store, on a tmpfs of 3 MB.

**Symptom.** `receive` returned 10,000 of 26,024 messages, and then every request that writes got 507, deletions included, also after a restart.

**Cause.** A change of state appends 16 bytes, and is never refused. After the reserve was deleted, those entries took its space. Compaction waited for 1.4 times the live size, and by then no segment's copy fitted.

**Fix.** The rule is in the log, so it covers read marks, cursors and the clock too. Without its reserve, the log probes the disk after each eighth of a segment, and on a full one compacts all garbage.
`receive` takes no more than fits, and a long read mark is committed in parts. A small commit that finds the disk full deletes the reserve and repeats its append, so the first request no longer fails.
A large one is not repeated: it would leave too little for a compaction. A failed sync is never repeated.

**Not repaired.** A store that 0.5.0 has left with no free byte still needs one segment of free space from elsewhere.

**Cost.** None while the reserve exists. On a full disk, up to one pass over the log, with 5 fsyncs a segment, for each 512 or more changes of state: the log has 32 segments, so up to 256 times the bytes.

**Test.** `FullDiskTest`.
