# TT3: a correction of the date sent messages and alarms that had expired days ago

**Found by.** The tester of stolen devices, restores and wrong dates.

**Symptom.** After 10 days under a date that was a year ahead, an expired alarm arrived as new.

**Cause.** The fix of [HI9](HI9.md) gave every message from the withdrawn date its whole TTL again.

**Fix.** The clock keeps its eviction times from before a step back, also if the step is at a restart. A message that had expired by them is dated back as expired.

**Failed attempt.** The wall clock's last reading alone ended messages that only a second jump had expired, which `PowerOffTest` showed.

**Changed check.** The simulator demanded the bug: in seed 5000000000176, the delivery of a 72 h message that was 87 h old at the correction. It now expects a new TTL only if the true one had not passed by then.

**Cost.** A message that has expired in downtime under the wrong date, or within about an hour before the correction, is still sent.

**Test.** `WithdrawnDateTest.messageThatHasExpiredUnderALateDateStaysExpired`.
