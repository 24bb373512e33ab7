# OP39: the catch-up undoes a key switch that has already happened

**Found by.** an independent test of the operator's tools, by a model

**Symptom.** A phone that an old copy had revoked worked again until the switch of a later revocation.

**Cause.** Every repeated rotation started at the copy's newest start, so the generation that had already started was dropped.

**Fix.** If the later file lacks the copy's completed switch, the merge adds a generation that starts at once, and then the pending one.

**Cost.** That generation has new keys, so phones need the merged file at once, and the holder of the pending revocation loses its overlap. The case remains open
if the later file's oldest generation started after the copy's switch: the merge cannot tell that switch from one before the backup.

**Test.** `DirectoryRestoreTest.catchUpKeepsACompletedKeySwitchBeforeAPendingOne`
