# RV1: a start on a full disk failed after two zone changes in one second (fixed)

**Found by.** The tester of the fixes of the store, in the simulator's seed 5000000001628.

**Symptom.** A phone changed its zone in the second of its previous arrival, lost power, and did not start while its disk was full.

**Cause.** A stay's ID was the second of its arrival, so the saved state of the previous stay passed for the present one's. Its site is in the old zone, to which `LoadedNode.remapFix` then moved the node, with a commit.

**Wrong guess.** It looked like [TS4](TS4.md), whose fix does not change this seed.

**Fix.** The ID also counts the earlier visits of that second. An ID with the zone would have ended every stay at the upgrade.

**Cost.** None.

**Test.** `StorageFaultTest.nodeStartsOnAFullDiskAfterTwoZoneChangesInOneSecond`. The seed stays in `SimulatorTest`, but its events shift with any change of routing.
