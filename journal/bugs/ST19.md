# ST19: a copy that is put back over a well-filled store stops the node

**Found by.** an independent test of the owner's tools, by a model

**Symptom.** Each command failed with "The write would exceed the capacity".

**Cause.** The copy brought back compacted segments. The files then exceeded the cap, which also refused the compaction that would remove them.

**Fix.** A log that is too large at its opening may be compacted, which the first commit does. Cutting the log back to the copy's watermark was rejected: a backup directory that `rsync` has updated without `--delete` has the same files, and there the newest state is the one to keep.

**Cost.** The node opens as restored, with the newest version of each record of either state.

**Test.** segmentsOfAnOldCopyThatExceedTheCapacityAreCompacted (since 5e74d200: `StoreDamageTest.segmentsOfAnOldCopyAreRefusedUntilAStateIsSelected`)
