# GR46: the page and `status` ask for a resend that the node refuses

**Found by.** An independent test of the chat page, by a model.

**Symptom.** After a member that lacked a message was removed, the message "needed sending again" for good.

**Cause.** The counts included former members, and a resend does not.

**Fix.** `refused_count` counts present members, and a conversation counts nothing in a group that this node is out of.

**Cost.** None.

**Test.** `MemberStateTest.memberThatLostAMessageIsMarkedAndNeedsAResendUntilItsRemoval`. `unsendable_message_asks_for_resend.py` now stops in its set-up, because the button that it taps is gone.
