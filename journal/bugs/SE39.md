# SE39: the simulator expects a member whose block the creator's restore has brought back

**Found by.** The fault simulator, seed 5021766.

**Symptom.** `roster: team0 has [ben], without the change of cai`.

**Cause.** The check is wrong. The creator blocked Cai, made a backup, unblocked and added Cai, and restored the backup. A backup has the blocks of its time, and a creator removes a blocked contact from its teams. `Owners.restore` brings the block back, but still expects the addition, which Ben has witnessed.

**Fix.** A restore expects the removal of each member that the backup blocks, in each group of that creator. An unblock before the rosters converge may precede the signing, and then either roster is right.

**Test.** `ExclusionCheckTest.restoredBlockEndsTheExpectedMembership`. `RestoredCreatorRosterTest.blockInTheBackupRemovesAMemberThatWasAddedAfterTheUnblock` covers the node's behavior.
