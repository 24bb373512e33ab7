# OP40: a missed file with a lower serial number and no revocation is overwritten

**Found by.** an independent test of the operator's tools, by a model

**Symptom.** Its rotation and its courier were lost, and the courier could not be revoked.

**Cause.** The fix of [OP38](OP38.md) merged such a file only for a revocation.

**Fix.** A lost rotation or courier also started the merge, but a file with only a setting or a village was still overwritten: nothing told it from the state's own predecessor.
Each snapshot now lists the updates that it builds on, and which of them last changed each row, courier and setting, the office and the design. A file outside that list is merged.
An item that only one copy has changed takes that copy's value, and the remaining differences are printed. Merging row by row proved wrong ([OP50](OP50.md)).

**Cost.** About 10 bytes for each update and each changed item. Where both copies have changed one item, the operator must repeat the losing change.

**Test.** `DirectoryRestoreTest.missedFileWithoutARevocationIsMerged`, mergeKeepsTheSettingsThatEitherCopyHasChanged (deleted in 8e0efdf2), `mergeKeepsARenamingAndARemoval`
