# TT3: a correction of the date sent messages and alarms that had expired days ago

**Found by.** The tester of stolen devices, restores and wrong dates.

**Symptom.** After 10 days under a date that was a year ahead, an expired alarm arrived as new.

**Cause.** The fix of [HI9](HI9.md) gave every message from the withdrawn date its whole TTL again.

**Fix.** The clock keeps its reading from before a step back, also across a restart. A message that had expired by that reading is dated back as expired.

**Cost.** A message also stays expired if only a second jump ahead had ended it; its sender sees that, and can resend it.

**Test.** `WithdrawnDateTest.messageThatHasExpiredUnderALateDateStaysExpired`.
