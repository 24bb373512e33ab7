# GR91: after a resend, a removed member that has the message is shown as cancelled

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** The author was told that the member could not have the text.

**Cause.** A resend did not know which members an earlier send may have reached.

**Fix.** It stores them. Copying the earlier `sent` marks was rejected: the copies would no longer claim to be new to a restored member, which would refuse them.

**Cost.** One bit for each member in a resend's record.

**Test.** `GroupLossTest.memberThatAnEarlierSendMayHaveReachedIsNotCancelled`, `resend_shows_reached_member_as_cancelled.py`.
