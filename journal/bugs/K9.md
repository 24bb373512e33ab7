# K9: a failed fsync is later taken for durable

**Found by.** a review of the documented limits, by a model

**Symptom.** An fsync failed, and the process was killed before it truncated the log. The next start acted on that commit, and a power loss turned it into damage.

**Cause.** Linux keeps the pages of a failed fsync readable and marks them clean, so the fsync of recovery succeeds without writing them.

**Fix.** If neither a seal nor the watermark proves the last commit's fsync, recovery rewrites the head segment before it applies anything. Dropping the commit is no option: the watermark lags after a power loss, and the commit may have been acknowledged.

**Cost.** One segment copy at a start after a kill within a commit. On a disk without space for it, even after the reserve is freed, the node starts from the readable pages and its first commit compacts the segment; a power loss before that is still reported as damage.

**Test.** `FailedSyncTest`
