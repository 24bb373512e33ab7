# PG104: releasing the bell closed the failure box (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** After a hold of 3 s by touch or Space, nothing said that the alarm had failed.
- **Cause:** The release fell on the new dialog, whose guard against taps had ended, and a repeating Space pressed its focused button.
- **Fix:** The rest of a long press is ignored, wherever it lands.
- **Cost:** Taps within 500 ms of the release are ignored too.
- **Test:** `AlarmReportTest.failedAttemptOutlastsTheReleaseOfTheFingerAndAReload`, `failureOutlastsTheReleaseOfTheSpaceKey`.
