# XL2: positions used up the reserve of the next alarm (fixed)

**Found by.** The tester of the fixes of [XA3](XA3.md), [XA6](XA6.md) and [XC2](XC2.md), on real daemons.

**Symptom.** While an earlier alarm was `sent`, for up to 72 h, positions on a full disk took `alarm-reserve`. After two restarts a new alarm was refused.

**Cause.** The fix of XA6 counted an alarm that had left as one that needs a position.

**Fix.** Only a `queued` alarm opens that reserve. While there is one, a position still takes it before the incoming one.

**Test.** `FullDiskAlarmTest.alarmThatHasLeftLetsNoPositionUseTheOutgoingReserve`.
