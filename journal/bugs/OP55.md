# OP55: a village that a merge removes cannot be revoked

- **Found by:** a review of the fix of [OP50](OP50.md), by a model.
- **Symptom:** After a conflict of spreadsheets the merge printed "Removed Mill.", but its code and its relay stayed valid, and no command could name them.
- **Cause:** An update revokes the holders that the previous state had and the next lacks. In a merge the previous state is the later file, which never had them.
- **Fix:** The merge revokes both numbers, as `--remove-missing` does. `network revoke` of an unknown name says that a rotation excludes the phones of a removed village. Keeping a list of removed villages for a later revocation was rejected as one more state to merge.
- **Cost:** If the village is added again, its relay needs a new bundle, besides the new code.
- **Test:** `DirectoryRestoreTest.mergeRevokesTheCodeAndRelayOfAVillageThatItRemoves`
