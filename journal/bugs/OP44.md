# OP44: a merge of two operator copies drops a courier's changed route

- **Found by:** an independent test of the upgrade, by a model.
- **Symptom:** The courier had its former route again, and lacked the new zones' keys after the next rotation.
- **Cause:** The merge took a courier only if its holder number was unknown, and a new route keeps that number.
- **Fix:** Routes are merged by the history of updates, like every other item ([OP40](OP40.md)).
- **Cost:** None.
- **Test:** DirectoryRestoreTest.mergeKeepsTheRowsRoutesAndOfficeThatEitherCopyHasChanged (deleted in 8e0efdf2)
