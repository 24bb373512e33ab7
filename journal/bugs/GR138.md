# GR138: a member on 0.3.0 receives a list's message twice

**Found by.** An independent test of recent fixes through clients' requests, by a model.

**Symptom.** Its receipt was lost. The owner removed it, invited and added it again, and resent the message.

**Cause.** The fix of [GR122](GR122.md) allowed a resend through the new contact, and 0.3.0 finds duplicates only within one channel.

**Fix.** That fix is undone, so the resend is refused.

**Cost.** GR122 is open again.

**Test.** `ReadmissionTest` checks the refusal; `run_list_resend_matrix.py` with a 0.3.0 member.
