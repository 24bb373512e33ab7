# ST20: a snapshot on a full disk stopped the daemon

- **Found by:** an independent test of the store and the clients, by a model.
- **Symptom:** With a `cp -al` snapshot and a full disk, the daemon did not start and `backup export` failed.
- **Cause:** The fix of [ST15](ST15.md) deleted the shared `api-address`, which frees no block, before it wrote the new one.
- **Fix:** The file is replaced atomically. If that fails, the shared file is overwritten. Leaving a stale address alone caused [ST26](ST26.md).
- **Cost:** On a full disk, only one of the two directories can run a daemon.
- **Test:** `HardLinkSnapshotTest.sharedAddressFileNeedsNoFreeSpace`
