# XA4: a cancelled alarm left when its team got a member (fixed)

**Found by.** The tester of the fixes of [TV1](TV1.md), on real daemons.

**Symptom.** An alarm showed `cancelled`, because its team had become empty. `cancel` succeeded, and the alarm still reached the next member.

**Cause.** `cancel` did nothing for that state, which the fix of TV1 has made temporary.

**Fix.** It stops any unexpired message that only shows as cancelled.

**Test.** `AlarmRecipientTest.alarmThatIsCancelledWhileItsTeamIsEmptyNeverLeaves`.
