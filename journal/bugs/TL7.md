# TL7 and TL11: where and when a backup file appears

**Found by.** The tester of the operator's tools.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| TL7 | The page's backup got 507 under the Debian service | It wrote to `/var/lib`, which root owns | It goes into the data directory if the parent is not writable. A wipe leaves it there |
| TL11 | A stopped export left an empty file, which blocked the repeat | The final name was created first | The file is written as `NAME.part`, and renamed |

**Cost.** None.

**Test.** `StoreFilesTest.backupFileAppearsOnlyOnceItIsWhole`. TL7 needs a second user, and was checked with the tester's script only.
