# ST35: a copy of an unopened restore opens the state that the restore replaced

- **Found by:** an independent test of the store, by a model.
- **Symptom:** An older copy was written over a node. The node opened with 10 messages, but a copy that was taken before that opened with 30.
- **Cause:** Only the watermark file's identity tells the node's own state from the one put back. In the next copy both are of one history, and the higher wins.
- **Fix:** None. The end in `.history` would select the older state. But `rsync` skips that file within one second, and power loss can leave it at an earlier commit. A repeated backup then has the same files, and would lose its confirmed messages. The newer state contains all but what was deleted since.
- **Cost:** Run one command on a node between a restore and its next copy.
- **Test:** copyOfAnUnopenedRestoreOpensWithTheRestoredState (since 5e74d200: `OverwrittenStoreTest.copyOfAnUnopenedRestoreIsRefusedAndOffersBothStates`) is expected to fail

**Outcome in 0.5.0.** Fixed: the directory is refused, both states stay, and [nothing is guessed](../mixed-copies.md). Test: `OverwrittenStoreTest.copyOfAnUnopenedRestoreIsRefusedAndOffersBothStates`.
