# GR141: after a rejoin, a team message cannot be resent to a member that was blocked

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** A message missed a member, who was then removed from the team. Its author blocked her, removed the team, joined it again and unblocked her. After she was added again, the message was `delivered`, and its resend was refused.

**Cause.** `TeamRosters.isUnsigned` finds an erased member by its contact's session key, which a blocked contact lacks, so the member gets a second index.

**Fix.** Open. Comparing `getDeviceHash()`, also of removed contacts, passes the test and the team tests. It is not applied: that hash can be a replaced device's, and an index that passes to another holder of the device would receive earlier messages. That case was not tested.

**Cost.** The author must write the message again. Its list of recipients shows the member as `unconfirmed`.

**Test.** `GroupResendStateTest.teamMessageCanBeResentToAMemberThatWasBlockedDuringARejoin` is expected to fail; `rejoin_hides_missing_member.py --out --block`.

**Outcome.** Fixed by [facts](../facts.md). A delivery belongs to a subject, not to a local index. Test: `GroupResendStateTest.teamMessageCanBeResentToAMemberThatWasBlockedDuringARejoin`.
