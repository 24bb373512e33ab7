# ST32: an incremental copy does not replace a backup that was checked

- **Found by:** an independent test of the store, by a model.
- **Symptom:** With `cp -au` or `rsync -au`, a backup directory on which one command had run restored its first copy, and deleted the later ones.
- **Cause:** The node wrote `.history` only at a restore, so the backup's stayed newer, and `-u` never replaced it.
- **Fix:** Each commit writes that file ([ST31](ST31.md)).
- **Cost:** If the node has committed nothing since the check, `-u` still skips every file that the check has changed, and the directory opens with the checked state. The files do not show that another copy was attempted: they equal those of a checked state that was copied over an abandoned history.
- **Test:** `OverwrittenStoreTest.checkedBackupOpensWithALaterIncrementalCopy`; checkedBackupOpensWithAnIncrementalCopyOfCommitsBeforeTheCheck (deleted in 5e74d200) is expected to fail

**Outcome in 0.5.0.** Fixed: a command that only reads leaves a copy unchanged. After one that writes, the next copy brings a watermark of another history, and is [refused](../mixed-copies.md). Test: `DataDirectoryCommandsTest.checkedBackupTakesAnIncrementalCopyOfCommitsBeforeTheCheck`, `OverwrittenStoreTest.incrementalCopyThatSkipsTheFilesOfAUsedBackupIsRefused`.
