# GR90: a resend forgets a member that was removed after the expiry

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** The message could not be resent to that member after its return.

**Cause.** A resend kept a former member only if the earlier send had dropped it, and an expired one drops nobody.

**Fix.** The resend drops each such recipient itself.

**Cost.** None.

**Test.** `GroupLossTest.resendRemembersAMemberThatWasRemovedAfterTheExpiry`, `resend_forgets_former_member.py`.
