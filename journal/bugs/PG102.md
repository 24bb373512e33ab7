# PG102: the first screen showed a drill's acknowledgment for a later alarm (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** After an alarm hung, failed, or was cancelled or deleted, the line still said "Acknowledged", with no time or text.
- **Cause:** It described the node's newest uncancelled alarm, and knew nothing of attempts.
- **Fix:** The page records each attempt, without its text, and shows it until a later alarm is listed. The line has the time and the text. A second press joins the pending request.
- **Cost:** One entry in the browser's storage.
- **Test:** `AlarmReportTest.firstScreenShowsTheNewestAttemptAndNeverAnEarlierAcknowledgment`.
