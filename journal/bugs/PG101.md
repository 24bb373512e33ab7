# PG101: the page denied an alarm that was stored (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** After a lost response it said "No alarm was sent", and the retry sent a second. With the daemon down it promised to continue, and did not.
- **Cause:** Every error counted as a refusal, and the request had no key.
- **Fix:** A dispatched request without an answer "may have been sent". Its retry has the same key, as has the same alarm within 10 minutes. The text for an outage asks for the retry.
- **Cost:** None.
- **Wrong turns:** Keeping the key until a success was rejected: a new emergency with the default text, days later, would pass for a repeat and send nothing.
- **Test:** `AlarmReportTest.alarmWhoseResponseIsLostMayBeSentAndItsRetryStoresNoSecond`.
