# ST30: the lost tail of a copy is not reported as damage

- **Found by:** an independent test of the store, by a model.
- **Symptom:** With its last block zeroed or cut off, a copied store opened without its last commit, and warned only of the restore.
- **Cause:** `WatermarkFile` reported no watermark for a copy, so recovery took the damage for a torn write.
- **Fix:** A copy has the commit end in the name of the last copy's watermark file. The content is ignored, since a `cp -al` snapshot shares it with the running original. The protected end stays 0: the restore has the same response, and unlike that to damage it can wait for free space.
- **Cost:** A tool that copies the log of a running node before it lists the watermark file causes a damage warning; that copy does lack commits.
- **Test:** `OverwrittenStoreTest.lostTailOfACopyIsReportedAsDamage`, `hardLinkedSnapshotIsNotDamagedByLaterCommits`
