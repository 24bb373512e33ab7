# OP65: a catch-up drops a revocation's key rotation

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** The merge printed "Revoked Ridge again.", but started no generation, and the seized phone worked without end. Another merge returned from a completed switch to generation 0.
- **Cause:** If the later file had a higher generation number, the merge asked only whether it still listed a revoked holder. A village that it had removed has its newest keys.
- **Fix:** A rotation is repeated whenever the later history lacks the old copy's newest generation or one of its revocations. Numbers, times and holders decide only for rotations by 0.3.0.
- **Cost:** If the old copy's switch has passed, the repeated one is immediate, also where the later file had rotated too.
- **Test:** `DirectoryRestoreTest.revocationOfAVillageThatTheLaterFileHasRemovedKeepsItsRotation`, `completedKeySwitchPrecedesAPendingOneWithAHigherNumber`
