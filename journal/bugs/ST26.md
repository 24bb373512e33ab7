# ST26: commands on a snapshot reached the original's daemon

- **Found by:** an independent test of the store and the clients, by a model.
- **Symptom:** On a full disk, concurrent `message delete` commands on a snapshot erased the original's messages.
- **Cause:** The fix of [ST20](ST20.md) left the shared address, and one command took another's lock for a daemon's.
- **Fix:** If the other directory is in use, the link to the address is deleted.
- **Cost:** None.
- **Test:** `HardLinkSnapshotTest.sharedAddressFileNeedsNoFreeSpace`
