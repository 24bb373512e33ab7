# RV1: a start on a full disk fails after two zone changes in one second (open)

**Found by.** The tester of the fixes of the store, in the simulator's seed 5000000001628.

**Symptom.** A phone changes its zone in the second of its previous arrival, loses power, and does not start while its disk is full.

**Cause.** The failing commit is that of `LoadedNode.remapFix`, although no network file has changed. From the code: a stay's ID is the second of its arrival, so the saved state of the previous stay passes for the present one's. Its site is in the old zone, to which the opening then moves the node.

**Wrong guess.** It looked like [TS4](TS4.md), whose fix does not change this seed.

**Fix.** None yet. A stay ID that includes the zone should do, but that ID is stored in the cache's state, and there was no time to test the change.

**Test.** `SimulatorTest.nodeStartsOnAFullDiskAfterTwoZoneChangesInOneSecond`, expected to fail.
