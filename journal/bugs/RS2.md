# RS2: a rejoin's resends took the urgent allowance and shortened later TTLs (fixed)

**Found by.** The tester of the fixes of [TV1](TV1.md), from the code.

**Symptom.** After a return, three automatic resends made the day's first urgent message fail with `urgent_limit`. A manual resend then lasted only as long as the automatic one had.

**Cause.** `RejoinResender` used the owner's command, with the remaining time as its TTL.

**Fix.** Its resend stays urgent without a charge. The default TTL is that of the first attempt with the latest expiry, which needs no stored field.

**Cost.** One charge can flood a message up to four times, if its author is removed and added that often before it expires.

**Test.** `AlarmRecipientTest.rejoinResendStaysUrgentAndLeavesTheAllowance` and `resendAfterARejoinResendHasTheOwnersTtl`.
