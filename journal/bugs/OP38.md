# OP38: a copy that has signed an equal serial number cannot catch up

**Found by.** an independent test of the operator's tools, by a model

**Symptom.** The missed file was refused or overwritten, and the next update enrolled a revoked phone again.

**Cause.** network.dpn was read only if it superseded the node's file.

**Fix.** A different network.dpn with the current serial number is merged like a later one, and a new file is signed. One with a lower serial number is merged if it has a revocation that
the state lacks (extended by [OP40](OP40.md) and [OP41](OP41.md)); the state then wins in all else.

**Cost.** The operator must copy the missed file to network.dpn. Nodes neither transfer nor install a file that is not later, so without that step the missed revocation is still undone ([OP12](OP12.md)).

**Test.** `DirectoryRestoreTest.missedFileIsMergedThoughItsSerialNumberIsNotHigher`

**Outcome in 0.5.0.** Fixed: phones with equal serial numbers [compare their revocations](../operator-restore.md), and return the missed file. Test: `MissedRevocationTest`.
