# OP62: a missed file loses a village that 0.3.0 had added

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** The merge printed "Removed Farm.", without saying how to get it back.
- **Cause:** Neither history has an entry for rows that changed before the upgrade.
- **Fix:** Differing initial rows count as a conflict, so the command gives the steps. Preferring the rows of the copy that upgraded at the higher serial number was rejected: files of 0.3.0 do not show which copy changed them, and the wrong guess would revoke the current copy's villages and relays.
- **Cost:** The operator repeats the change, and that of any setting.
- **Test:** DirectoryRestoreTest.missedFileWhoseRowsPrecedeItsHistoryIsReportedAsAConflict (deleted in 8e0efdf2); `missedFileRestoresAVillageThatPrecedesItsHistory` is expected to fail

**Outcome in 0.5.0.** Fixed: [a merge](../operator-restore.md) of different rows is refused until the operator gives the spreadsheet, and the village keeps its code. Test: `DirectoryRestoreTest.missedFileRestoresAVillageThatPrecedesItsHistory`.
