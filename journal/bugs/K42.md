# K42: limits of a full disk and of the heap

**Found by.** a review of the documented limits, by a model

**Symptom.** On a full disk, a copied directory is read-only, and a position fix that starts a stay fails. A backup needs the log to fit in a quarter of the heap.

**Cause.** The first two must commit before the node may act.

**Fix.** The page's backup is now [streamed](ST18.md). The rest stays: a copy that acts before its restore is on disk can deliver twice, and a stay that is only in memory continues in the old zone after a kill, which links the two zones. A failed commit frees the reserve, so the fix is now repeated at once, and fails only if there is no reserve or another program takes its space. `backup export`, `backup restore` and the app still hold the archive in memory.

**Cost.** None.

**Test.** `BackupHeapTest`, `StorageFaultTest.fixInAnotherZoneUsesTheReserveOfAFullDisk`; without a reserve, `StorageFaultTest.fixInAnotherZoneSucceedsOnAFullDisk` is expected to fail
