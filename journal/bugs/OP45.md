# OP45: a courier that two copies have enrolled is cut off without a notice

- **Found by:** an independent test of the upgrade, by a model.
- **Symptom:** The phone with the restored copy's code was `revoked` after the next rotation.
- **Cause:** The merge kept one holder for a name.
- **Fix:** It keeps both under that name, and a revocation or a new route applies to both. A notice alone still cut the phone off. With two names, `network revoke NAME` would have left one enrolled. The first fix let the second holder survive a revocation by a copy that had not seen the merge; a holder is now dropped if the later file revokes another holder of its name.
- **Cost:** If the later file has revoked that name, the old copy's phone may be the seized one. It then needs a new code, and the merge says so.
- **Test:** courierThatBothCopiesHaveEnrolledKeepsBothCodesUntilItsRevocation (since 8e0efdf2: `DirectoryRestoreTest.courierThatBothCopiesHaveEnrolledKeepsOneCodeAndTheOtherIsNamed`), `secondCodeOfACourierThatTheLaterFileHasRevokedIsDropped`, `catchUpAppliesARevocationToBothHoldersOfACourierName`
