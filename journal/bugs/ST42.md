# ST42: a copy from 0.3.0 is misordered beside one from 0.4.0

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** A backup directory opened with an abandoned state of 0.3.0 that was further along than its last copy. A copy of 0.3.0 that was put back over the upgraded node had no effect.
- **Cause:** Release 0.3.0 writes no history file, so nothing shows when its copy was written. Recovery prefers the more advanced state.
- **Fix:** None. Trusting the history file here was tried, and deleted the later copy of a running 0.3.0 node: [ST37](ST37.md).
- **Cost:** After the upgrade, copies go into an empty directory.
- **Test:** OverwrittenStoreTest.legacyCopyThatIsPutBackReplacesAnUpgradedState (deleted in 5e74d200), which is expected to fail.

**Outcome in 0.5.0.** Fixed: `.history` is gone, so a copy of 0.3.0 is like any other, and [nothing is guessed](../mixed-copies.md). Test: `OverwrittenStoreTest.copyThatIsPutBackReplacesTheState`, `copyOfAnUnopenedRestoreIsRefusedAndOffersBothStates`.
