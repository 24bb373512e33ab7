# ST31: a backup that is put back over an unchanged node opens the previous copy

- **Found by:** an independent test of the store, by a model.
- **Symptom:** A backup directory with two copies was written over the node, which had not committed since the second. It opened with 10 of 60 messages, and deleted the newest segment.
- **Cause:** The last copy's watermark file has the name of the node's own, so the tool leaves that inode in place. Only the earlier one counted as copied. The segments and watermarks can equal those after putting back the earlier copy alone.
- **Fix:** `.history` also holds the end of the last commit. If it names no copied watermark, the directory's own state is kept, provided that it is whole. A skipped or stale `.history` therefore errs toward the newer state. Always preferring the own state was rejected, since it would undo a deliberate return to a copy.
- **Later:** [ST37](ST37.md) and [ST39](ST39.md) narrow the preference for the own state.
- **Cost:** One more write without fsync for each commit. A copy from 0.3.0 or earlier has no `.history`, so it replaces a later state only if it overwrites one of its segments or its key; restore it into an empty directory.
- **Test:** `OverwrittenStoreTest.repeatedBackupOverAnUnchangedNodeOpensWithItsLastState`, copyWithoutAHistoryFileReplacesTheStateThatItOverwrites (deleted in 5e74d200)
