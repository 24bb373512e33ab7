# ST5: `wipe` of a `cp -al` snapshot destroys the original

**Found by.** an independent test of the store, by a model

**Symptom.** After `wipe` of the snapshot, the original held no store.

**Cause.** The wipe overwrote files whose inodes the two directories shared.

**Fix.** A file with another hard link is only unlinked, and the command says that the other directory keeps it.

**Cost.** A wipe of the original leaves a snapshot readable, as it leaves a backup.

**Test.** `HardLinkSnapshotTest.wipeOfSnapshotLeavesTheOriginal`
