# ST39: putting back a copy of a running node has no effect

- **Found by:** an independent test of the fix of [ST31](ST31.md), by a model.
- **Symptom:** The last copy had missed the watermark file. Written over the node, it was deleted, and the node kept its own state.
- **Cause:** Any end in `.history` beyond the copied watermarks counted as the node's own state.
- **Fix:** Recovery first looks for the state that has the commit at that end ([ST37](ST37.md) has the rule). Only without one does it keep the own state. Requiring that end to equal the own watermark was rejected: a stale file would then select an old copy over the latest state.
- **Cost:** If a tool misses the watermark file and also copies `.history` after the log, the copy cannot be identified, and the node keeps its own state if that is whole.
- **Test:** `OverwrittenStoreTest.liveCopyThatIsPutBackReplacesTheState`, backupWithAStaleHistoryFileOverAnUnchangedNodeKeepsItsState (deleted in 5e74d200)
