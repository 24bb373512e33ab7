# XA2: one `alarm raise` gave a supervisor two alarms (fixed)

**Found by.** The tester of the fixes of [TV1](TV1.md), on real daemons.

**Symptom.** Without a daemon, an alarm to the former and then the present supervisor arrived twice at the present one.

**Cause.** The fix of TV1. The forwarder ran between the two sends, and passed the first on.

**Fix.** It waits for the end of the batch.

**Wrong guess.** That two sends in a batch show it. A conversation must also change between them, as at a node's start.

**Test.** `AlarmRecipientTest.alarmIsNotForwardedToALaterRecipientOfItsBatch`.
