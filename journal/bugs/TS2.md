# TS2: a failed deletion on a full disk stopped incoming alarms

**Found by.** The tester of the fixes of the store.

**Symptom.** After one deletion on ext4 that root had filled, `incoming-alarm-reserve` was gone, and no alarm arrived.

**Cause.** The erasure's compaction took that file, closed it, and failed. The reload then freed whatever was left.

**Fix.** While the log owns blocks for alarms, an erasure first probes for the space of its largest copy. Without it, the deletion is committed and stays pending, the store stays open, and the caller gets 507 as before. The daily erasure waits likewise. Only forbidding the file to compactions would not do: the failure's reload frees the blocks that the deletion's own commit has moved into.

**Cost.** One probe of up to a segment for each erasure, without fsync. If others have taken the space of `store/reserve`, a deleted text stays on disk until a segment's worth is free.

**Test.** `FullDiskAlarmTest.erasureWaitsForDiskSpaceAndLeavesTheAlarmSpace`.
