# LD11: resends bypass the urgent limit

**Found by.** An independent test of the core under load, by a model.

**Symptom.** Six urgent messages left in 12 s.

**Cause.** A resend copied the flag without counting it.

**Fix.** It counts. Beyond the limit it goes as an ordinary message, since a refusal would leave no way to resend it.

**Cost.** None.

**Test.** `MessageIdentityTest.resendsCountTowardTheUrgentLimit`; `resend_bypasses_urgent_limit.py`.
