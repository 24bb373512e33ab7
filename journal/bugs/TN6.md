# A revoked village kept the new keys, also after the merge

- **Found by:** the tester of revocations and updates
- **Symptom:** Three days after the switch, a stolen phone with the lost directory's file opened a block at its relay.
- **Cause:** Both copies had replaced one pending generation by the same secrets. The merge compared the records in one direction only ([NW5](NW5.md)), and phones did not return the file, since it revoked no further number.
- **Fix:** The merge compares both directions. The number that stands for a rotation also depends on its holders, so each copy's file counts as missed.
- **Cost:** One more merge in that case. A file that 0.5.0 has signed has no such number, and must be copied to `network.dpn`.
- **Test:** `DirectoryRestoreTest.mergeReplacesKeysThatTheMissedFileGaveToARevokedVillage`, `KeyRotationTest.missedFileReturnsIfItGivesTheSameKeys…`
- **Rejected:** Deriving the secrets from the holders too. Nodes keep a generation by its number, so two groups of phones would exchange nothing until the merge.
