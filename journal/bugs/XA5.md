# XA5: a former teammate's acknowledgment was hidden (fixed)

**Found by.** The tester of the fixes of [TV1](TV1.md), on real daemons.

**Symptom.** A teammate acknowledged an alarm, and the author heard of the team's exchange first. `acknowledged_count` stayed 0.

**Cause.** The fix of TV1 gives a readdressed alarm the new roster as its audience. The answer was stored, but only the audience was listed.

**Fix.** An alarm's recipients also include everyone who holds it.

**Failed.** Listing the audiences of the earlier attempts: a finished attempt drops its head.

**Test.** `AlarmRecipientTest.formerTeammatesAcknowledgmentIsShownAfterTheAlarmIsReaddressed`.
