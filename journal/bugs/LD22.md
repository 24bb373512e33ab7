# LD22: cancelling the resend of a lost list message removes its gap

**Found by.** An independent test of the core under load, by a model.

**Symptom.** The conversation looked complete.

**Cause.** A list sent a cancellation also for a resend.

**Fix.** It sends one only for a first send, as a direct channel does.

**Cost.** None.

**Test.** `MessageIdentityTest.cancelledResendToAListKeepsTheGap`; `cancelled_list_resend_hides_gap.py`.
