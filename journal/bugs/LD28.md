# LD28: a restore after `contact replace` reports no lost messages

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** The replaced phone's backup was restored, and accepted the invitation. A delivered message that it lacked kept `refused_count` 0, and could not be resent.

**Cause.** `ContactDevices.forgetDevice` sets `replacedSeconds`, which stays when the same static key returns, so `LossCheck` omits the earlier messages.

**Fix.** `DeviceHistory` records which device each period's messages were for, so a device that returns is asked about its own. A pending message that follows to the next device is marked as that device's; the cutoff had omitted it too.

**Cost.** Up to 8 periods in a channel's record, and 4 bytes in each message that followed.

**Test.** `ContactIdentityTest.restoreOfAReplacedDeviceReportsLostMessages`, `lossOfAMessageThatFollowedToTheNewDeviceIsReported`.
