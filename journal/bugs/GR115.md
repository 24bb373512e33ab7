# GR115: a group message that was resent while queued is `cancelled` and then shown

**Found by.** An independent test of the core through clients' requests, by a model.

**Symptom.** A queued message was resent for a member that had been added again. Cancelling its first ID succeeded, and all members showed it.

**Cause.** A resend ends the first send without a final state, and the cancellation looked only at the state.

**Fix.** The cancellation of a resent message is refused with `already_sent`, and `can_cancel` is false. Its resend can be cancelled.

**Cost.** None.

**Test.** `MemberStateTest.resentMessageIsCancelledOnlyByTheIdOfItsResend`; `cancelled_original_of_resend_is_shown.py`.
