# K4: a group message is dropped for a member that is removed and added again

**Found by.** the fault simulator.

**Symptom.** The member vanished from the recipients, and the message became `delivered` and could not be resent.

**Cause.** A removal deleted the recipient.

**Fix.** It stays listed as `cancelled`, and a resend reaches it once it is a member again. It is not sent by itself, because the state is final. The counts still cover only the remaining members.

**Cost.** A few bytes in the outbox record.

**Test.** `MemberStateTest`.
