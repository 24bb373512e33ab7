# RS5: a copy with a shorter TTL ended the forwarding of an alarm (fixed)

**Found by.** The review of the fix of [XA1](XA1.md).

**Symptom.** An alarm went to the present supervisor for an hour, and to the former one for three days. Both phones were off for that hour, and the present supervisor never got it.

**Cause.** That fix let any copy stand for the alarm, also one that expires first.

**Fix.** An undelivered copy does so only if it lasts as long. Its resend has the longer of the two TTLs.

**Test.** `AlarmRecipientTest.copyThatExpiresFirstDoesNotEndTheForwarding`.
