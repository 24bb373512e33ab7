# GR89: a report that is repeated after an unblock is dropped if an earlier one was declined

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** The recipient's message reached the stolen phone.

**Cause.** Such a repeat had no time, so every earlier decline answered it.

**Fix.** The reporter stores the time of each key's latest report, and repeats each key with it.

**Cost.** 4 bytes for each stored key, and one notice for each key in place of one for three.

**Test.** `StolenDeviceTest.reportAfterAnUnblockHoldsTheDeviceIfItFollowsTheDecline`, `report_after_unblock_is_dropped.py`.
