# FD107 and PL64: a resend of a failed message was accepted, and not sent

**Found by.** The tester of other products' public reports, and the tester of outside platforms.

**Symptom.** RapidPro's Resend keeps the ID. The bridge answered `accepted`, sent nothing, and reported the failure again.

**Cause.** The idempotency key matched an attempt that had failed.

**Fix.** The bridge resends each failed part with the request's TTL, and the report follows the latest attempt. A resend keeps the message's identity, where a new key would show an unconfirmed message twice. A report's task has a nonce, since the resend can arrive before the response to the failure's report.

**Cost.** One lookup for each part of a request. A message that is over 30 days old is `rejected`.

**Test.** `test_resend_of_a_failed_message_is_delivered_and_reported` in `tools/bridge-test`.
