# OP40: a missed file with a lower serial number and no revocation is overwritten

**Found by.** an independent test of the operator's tools, by a model

**Symptom.** Its rotation and its courier were lost, and the courier could not be revoked.

**Cause.** The fix of [OP38](OP38.md) merged such a file only for a revocation.

**Fix.** A lost rotation or courier also starts the merge.

**Cost.** A missed file with only other changes, such as a setting or a village, is still overwritten, with the notice of an interrupted publication.

**Test.** `DirectoryRestoreTest.missedFileWithoutARevocationIsMerged`
