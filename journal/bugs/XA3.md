# XA3: a restored author forwards an alarm again (open)

**Found by.** The tester of the fixes of [TV1](TV1.md), on real daemons.

**Symptom.** The backup has an undelivered alarm, which the lost disk then forwarded to a new supervisor. The restored phone forwards it again, and `receive` returns it twice, without `possible_duplicate`.

**Cause.** A forwarded copy is a new message, whose ID follows from its stream and sequence number. A restore changes the stream.

**Rejected.** Not forwarding a backup's alarms: one that the lost disk had not forwarded would reach nobody, which is worse than two.

**To try.** Derive the copy's ID from the original's and the conversation, or give it the mark of a backup's resend.

**Test.** `AlarmRecipientTest.restoredAuthorDoesNotForwardAnAlarmAgain`, expected to fail.
