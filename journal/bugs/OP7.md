# OP7: operator.json alone cannot be restored

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** Every command failed for lack of `node/`.

**Cause:** Nothing created the node or network.dpn from operator.json.

**Fix:** Opening the directory creates them. A new node lacks the keys of the relays' reports, so the guide now prescribes a copy of the whole directory, and has a restore procedure for both cases.

**Cost:** None.

**Test:** `DirectoryRestoreTest.stateAloneRestoresTheDirectoryAsTheGuideSays`.
