# K1: a restored author's team message is acknowledged and not shown

**Found by.** The project's own fault tests and reviews.

**Symptom.** It took the position of a message from the lost disk, which the member had deleted.

**Cause.** A deleted entry hid every message at its position.

**Fix.** Identity decides ([GR6](GR6.md)). A restored author also starts 15 minutes after its restore, the most by which a lost message can have followed a clock that was ahead; a load test had shown its later messages sorted before the lost ones.

**Cost.** For 15 minutes, a concurrent message of another member sorts before those of the restored one.

**Test.** `MessageIdentityTest.teamMessageAtThePositionOfADeletedOneFromALostDiskIsShown`, `RestoreRepeatTest.teamMessageAfterARestoreFollowsThoseOfTheLostDisk`.
