# FW1: a repeat of `/send` resent a cancelled message

**Found by.** The tester of the fixes to the bridge and the gateways, by reading the code.

**Symptom.** A message that the operator had cancelled was queued again.

**Cause.** The fix of FD107 resent every attempt that had not succeeded.

**Fix.** A cancelled part is not resent. If all parts are cancelled, the repeat is `rejected`, with the code `message_cancelled`.

**Cost.** RapidPro's Resend cannot revive such a message, since it looks like an automatic repeat. `driftpost message resend` can.

**Test.** `test_repeat_of_a_cancelled_message_is_rejected` in `tools/bridge-test`.
