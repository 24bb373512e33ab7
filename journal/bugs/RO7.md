# The guide's backup command gave a copy that the restore refused

- **Found by:** the tester of a roll-out
- **Symptom:** After repeated `cp -a net /media/backup/`, every operator command failed with "The store holds files of several copies", and the suggested command looked in another directory.
- **Cause:** Each copy was written over the last, which leaves the node's compacted files behind.
- **Fix:** The guide copies to a new name. For the backups that exist, an operator command keeps the node's newest state if that is whole, and otherwise names the node's directory.
- **Cost:** The restored directory loses the node's earlier states.
- **Test:** `DirectoryRestoreTest.backupThatWasCopiedOverEarlierOnesIsRestored`
