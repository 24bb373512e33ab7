# ST25: a backup succeeded although most of the log could not be read

- **Found by:** an independent test of the store, by a model.
- **Symptom:** With read errors during `backup export`, the command reported success, and the backup could not be restored.
- **Cause:** A snapshot reads through a read-only view, which [ST21](ST21.md) exempted from the limit of 32 KiB.
- **Fix:** The view reads as zeros only the sectors that the node has already found bad, and so has reported as damage. Any other read error fails the backup, and the daemon reports it before the transfer starts. A first fix gave the view the store's limit, below which records were still omitted silently.
- **Cost:** The daemon reads the log twice for an export. After lasting damage, an export needs a restart, or with over 32 KiB a read-only mount.
- **Test:** `BadSectorTest.badSectorFailsASnapshotUnlessTheStoreHasFoundIt`
