# OP52: a merge discards the changes of a backup that missed an update of 0.3.0

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** The village that the restored backup had added was removed.
- **Cause:** A history assumed that it contained every update with a serial number below its first.
- **Fix:** It contains only those that it lists. That alone would let the backup's rows remove a village that the missed update had added, so a history also has a digest of its initial rows. Different digests count as a change by both copies.
- **Cost:** 16 characters in each snapshot. If both that update and the backup have changed one setting, the backup's value applies.
- **Test:** `DirectoryRestoreTest.mergeAccountsForAMissedUpdateWithoutASnapshot`
