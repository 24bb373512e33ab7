# OP12: A revocation from an old copy of the directory is discarded

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** The node took a later file from a phone, and the next update built on that, without the revocation.

**Cause:** Nothing checked that the node's file contains the directory's own changes.

**Fix:** While catching up ([OP5](OP5.md)), `StateMerger` finds the revocations, rotations and couriers that the later file lacks, and signs them again; the other differences are printed. Any operator command does this, also `network health`.

A copy whose node knows of no later file cannot tell that it is old, and its update can tie with or outnumber one that it never saw. Refusing would also block a current backup in an emergency, so the commands warn, and the guide's procedure first fetches the latest file.
Nodes could refuse a file that lacks one of their revocations, but that file already gives the revoked holder its keys, and the refusal would stop the copy's own revocations from spreading. That case stays open.

**Cost:** Possibly a needless rotation.

**Test:** `DirectoryRestoreTest.revocationOfAnOldCopyIsRepeatedOnTopOfALaterFile`; copyThatOutnumbersAMissedFileKeepsItsRevocation (since 8e0efdf2: `DirectoryRestoreTest.copyThatOutnumbersAMissedFileGetsItsRevocationBackFromAPhone`) is expected to fail.

**Outcome in 0.5.0.** Fixed: [a restored directory](../operator-restore.md) signs only after `network confirm`, and phones return a missed revocation. Test: `DirectoryRestoreTest.restoredDirectoryIssuesNothingUntilItIsConfirmed`, `copyThatOutnumbersAMissedFileGetsItsRevocationBackFromAPhone`.

## In release 0.6.0: an attempt that was undone

- **Found by:** the testers of release 0.5.0, as a known issue
- **Symptom:** A phone that had a revocation installed the restored directory's later file, and worked with the revoked device again until the merge.
- **Cause:** Keys came only from the installed file.
- **Attempt:** A phone takes its key generations from the missed file if both have the same zones and only that one has rotated. It gives relays that file's edition from the switch on.
- **Cost:** A courier that only the restored directory has added counts as revoked on such a phone until the merge. If both copies have rotated, no generation excludes the devices of both, and with different zones the missed keys do not fit; these cases remain.
- **Outcome:** Open. The attempt caused [TN1](TN1.md) and [TN2](TN2.md), and was undone.
- **Test:** `KeyRotationTest.laterFileOfARestoredDirectory…` and `rotationOfARestoredDirectory…` are expected to fail.
- **Rejected:** Refusing the later file: the network would split, and no updated phone would carry the missed file to the operator.
