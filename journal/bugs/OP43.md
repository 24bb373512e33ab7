# OP43: the upgrade's `network update` is a usage error

- **Found by:** an independent test of the upgrade, by a model.
- **Symptom:** The changelog's step ended with "nothing to change", so the newest file had no snapshot from which an old copy could catch up.
- **Cause:** The command required a change.
- **Fix:** It needs none if an earlier release has left a file without a snapshot.
- **Cost:** None.
- **Test:** `DirectoryRestoreTest.updateWithoutChangesAddsOnlyAMissingSnapshot`
