# OP57: merging a removal switches all keys at once

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** A restored copy removed a village and caught up. The merge started a new key generation immediately and without a notice, ending an announced overlap. So did a missed file with a courier that the current copy had revoked.
- **Cause:** Every revoked holder number counted as a lost rotation, whose time was the start of the old copy's newest generation, in the past.
- **Fix:** A dropped holder needs a rotation only after a revocation by name, or if the later file may lack the old copy's newest generation. A merge that rotates prints the time of the switch, and names a village whose code the other copy's removal has revoked.
- **Cost:** If the newest generation is from 0.3.0, and the two copies have no later update in common, nothing proves that they share it, and the merge still rotates.
- **Test:** mergeOfARemovalRotatesNoKeys (since 8e0efdf2: `DirectoryRestoreTest.mergeThatExcludesNoPhoneRotatesNoKeys`), `missedFileWithARevokedCourierKeepsThePendingKeySwitch`, `mergeRepeatsTheRotationThatFollowedARemoval`
