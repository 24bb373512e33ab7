# OP39: the catch-up undoes a key switch that has already happened

**Found by.** an independent test of the operator's tools, by a model

**Symptom.** A phone that an old copy had revoked worked again until the switch of a later revocation.

**Cause.** Every repeated rotation started at the copy's newest start, so the generation that had already started was dropped.

**Fix.** If the later file lacks the copy's completed switch, the merge adds a generation that starts at once. It excludes every revoked holder, so the pending switch is not repeated.
A pending switch without a completed one keeps its time. Comparing only start times had missed a switch that preceded the later file's own.

**Cost.** That generation has new keys, so phones need the merged file at once, and the holder of the pending revocation loses its overlap.

**Test.** `DirectoryRestoreTest.catchUpKeepsACompletedKeySwitchBeforeAPendingOne`, `catchUpKeepsACompletedKeySwitchThatPrecedesOneOfTheLaterFile`, `mergeKeepsTheTimeOfAPendingKeySwitch`
