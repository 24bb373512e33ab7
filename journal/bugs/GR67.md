# GR67: a block beside a reused phone is neither listed nor undoable

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** Bob's replaced phone rejoined a team as Dave ([GR38](GR38.md)). After Carol removed either, `blocks` was empty, and the unblock was refused.

**Cause.** Bob's block named his last confirmed device, which was Dave's. In `DeviceIndex`, Bob's replaced key outranked Dave's block.

**Fix.** Bob's block names only his offered device if another contact has the confirmed one. A block outranks a replaced key if its contact had the device later.

**Cost.** After the unblock, Bob's messages wait until his new phone is accepted.

**Test.** `StolenDeviceTest.blocksOfBothHoldersOfAReusedDeviceCanBeUndone`.
