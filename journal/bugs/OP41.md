# OP41: merging a missed file with a lower serial number enrolls the seized phone

**Found by.** an independent test of the operator's tools, by a model

**Symptom.** Both copies had revoked one village or courier. The merge enrolled the missed file's phone again, and revoked its current replacement.

**Cause.** The fix of [OP38](OP38.md) gave the missed file the role of the old copy, so its revocation was applied by name to the newest holder, and the directory's to none.

**Fix.** A directory's revocation of a village or courier that the missed file lacks takes precedence. The missed file's holder is revoked, and the keys are rotated.

**Cost.** Revocations have no time, so the directory in use wins even if the other copy revoked later, as it does with a higher serial number. Relays are merged as before.

**Test.** `DirectoryRestoreTest.missedFileWithALowerSerialNumberKeepsTheCurrentReplacement`
