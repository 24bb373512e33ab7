# XA1: deleting a delivered alarm sent it again (fixed)

**Found by.** The tester of the fixes of [TV1](TV1.md), on real daemons.

**Symptom.** The author had chosen the former and the present supervisor. After the present one had acknowledged, the author deleted that copy, and it rang again as a new alarm.

**Cause.** The fix of TV1. The former supervisor's copy was marked as forwarded only if the forwarder itself had sent something, so it found the holder without a copy.

**Fix.** A holder's existing copy, or any acknowledgment, also sets that mark. A copy that is itself marked does not count, since two that stood for each other would follow no further change.

**Test.** `AlarmRecipientTest.deletingTheDeliveredCopyOfAnAlarmDoesNotRepeatIt`.
