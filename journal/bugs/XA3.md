# XA3: a restored author forwarded an alarm again (fixed)

**Found by.** The tester of the fixes of [TV1](TV1.md), on real daemons.

**Symptom.** The backup has an undelivered alarm, which the lost disk then forwarded to a new supervisor. The restored phone forwarded it again, and `receive` returned it twice, without `possible_duplicate`.

**Cause.** A forwarded copy is a new message, whose ID followed from its stream and sequence number. A restore changes the stream.

**Fix.** The copy states an ID that hashes its recipient, time, position and text, which both disks compute alike, also over a chain of successors. Recipients with 0.5.0 read that option.
The second copy no longer rings, so the first one's acknowledgment has to reach the restored author, which drops one that precedes its own copy. The recipient therefore repeats it when the alarm arrives again.

**Rejected.** Not forwarding a backup's alarms: one that the lost disk had not forwarded would reach nobody. The mark `possible_duplicate`: `receive` would omit an alarm that is new. Hashing the original's ID: the lost disk may have forwarded a copy of it.

**Wrong guess.** That the acknowledgment needs no repeat. The test passed at first, because its fixture still offered the notice that had been sealed for the lost disk.

**Cost.** 9 bytes in the packet. The IDs differ, and the alarm rings twice, if the recipient's phone was replaced, or the author was added to the team again, between the two copies. A recipient with 0.5.0 repeats no acknowledgment.

**Test.** `AlarmRecipientTest`: `restoredAuthorDoesNotForwardAnAlarmAgain`, `restoredAuthorsAlarmReachesTheNextTeamOnce`, `restoredAuthorLearnsOfTheAcknowledgmentOfItsLostDisksCopy`.
