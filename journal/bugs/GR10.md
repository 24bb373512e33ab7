# GR10: a member that left gets messages again without accepting

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** The creator added a member again, and `receive` returned its messages while the team was still `introduced`. A list's copies did the same.

**Cause.** The check of a writer looked at the membership, which the new entry makes active, and not at the pending invitation.

**Fix.** An invitation that follows a leave, a removal of the group or a decline holds the group's messages, unacknowledged, until it is accepted. A first invitation still shows the creator's messages, since holding them would lose those that expire before the acceptance.

**Cost.** A flag in the group's record, now version 3.

**Test.** `GroupInvitationTest`; `readded_member_receives_without_accepting.py`, `group_messages_shown_before_acceptance.py`.
