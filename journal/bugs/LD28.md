# LD28: a restore after `contact replace` reports no lost messages

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** The replaced phone's backup was restored, and accepted the invitation. A delivered message that it lacked kept `refused_count` 0, and could not be resent.

**Cause.** `ContactDevices.forgetDevice` sets `replacedSeconds`, which stays when the same static key returns, so `LossCheck` omits the earlier messages.

**Fix.** None; the bug is open. The cutoff must depend on which device returns.

**Cost.** None so far.

**Test.** `ContactIdentityTest.restoreOfAReplacedDeviceReportsLostMessages`, which is expected to fail.
