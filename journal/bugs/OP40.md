# OP40: a missed file with a lower serial number and no revocation is overwritten

**Found by.** an independent test of the operator's tools, by a model

**Symptom.** Its rotation and its courier were lost, and the courier could not be revoked.

**Cause.** The fix of [OP38](OP38.md) merged such a file only for a revocation.

**Fix.** A lost rotation or courier also started the merge, but a file with only a setting or a village was still overwritten: nothing told it from the state's own predecessor.
Each snapshot now lists the updates that it builds on, and which of them last changed each setting. A file outside that list is merged. A setting or design that only one copy
has changed is kept, and the other differences are printed.

**Cost.** About 10 bytes for each update. Rows are not merged, since the spreadsheet is their source: the operator repeats `network update`.

**Test.** `DirectoryRestoreTest.missedFileWithoutARevocationIsMerged`, `mergeKeepsTheSettingsThatEitherCopyHasChanged`, `missedFileWithOnlyANewVillageIsReported`
