# K42: limits of a full disk and of the heap

**Found by.** a review of the documented limits, by a model

**Symptom.** On a full disk, a copied directory is read-only, and a position fix that starts a stay fails. A backup needs the log to fit in a quarter of the heap.

**Cause.** The first two must commit before the node may act.

**Fix.** The page's backup is now [streamed](ST18.md). The rest stays: a copy that acts before its restore is on disk can deliver twice, and a stay that is only in memory continues in the old zone after a kill, which links the two zones. The failed fix frees the reserve, so the next one succeeds unless another program takes that space. Repeating it inside `Node.setPosition` worked with a reserve, and was undone: `Storage` does not tell a full disk from an I/O error, so the repeat also hid a failed sync from the host.
Freeing the reserve before the commit, after a probe of the free space, passed a unit test, and was undone too. On a real full tmpfs, 1 of 12 position requests failed without it, because most commits fit in the log's last block.
With it, 8 of 12 failed: a store without its reserve refuses the record that marks the phone as stationary. `backup export`, `backup restore` and the app still hold the archive in memory.

A phone that was declared stationary refused every new position on a full disk, since that changes its preferences. A position may now use the [reserve for incoming alarms](../alarm-reserve.md), which was tested on the simulated disk only, and the other reserve while an alarm is pending ([XA6](XA6.md)).
Repeating the call after a reload, if the disk is then full, was tried again and adds nothing: the log already repeats a small commit from its reserve. A disk without a free byte and without any reserve still fails.

**Cost.** Each such position takes a few hundred bytes of that reserve.

**Test.** `BackupHeapTest`, `FullDiskAlarmTest.positionInAnotherZoneIsStored`; `StorageFaultTest.fixInAnotherZoneSucceedsOnAFullDisk` is expected to fail
