# The guide's backup command gave a copy that the restore refused

- **Found by:** the tester of a roll-out
- **Symptom:** After repeated `cp -a net /media/backup/`, every operator command failed with "The store holds files of several copies", and the suggested command looked in another directory.
- **Cause:** Each copy was written over the last, which leaves the node's compacted files behind.
- **Fix:** The guide copies to a new name. For the backups that exist, the refusal names the node's directory, and the restore steps say how to select a state.
- **Failed attempt:** Selecting the newest state automatically lost data ([TN7](TN7.md)).
- **Cost:** None.
- **Test:** `DirectoryRestoreTest.backupThatWasCopiedOverEarlierOnes…`
