# GR125: the resend of a cancelled group message forgets a member that is out at that time

**Found by.** An independent random test of resends, by a model.

**Symptom.** After its return the member had no state, and a further resend was refused.

**Cause.** The resend of a cancelled message is for the present members, and lacked the fix of [GR90](GR90.md).

**Fix.** Every resend keeps the earlier send's other members as dropped ones.

**Cost.** None.

**Test.** `MemberStateTest.resendOfACancelledMessageRemembersARemovedMember`; `resend_of_cancelled_message_forgets_member.py`.
