# PG104: releasing the bell closed the failure box (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** After a hold of 3 s by touch or Space, nothing said that the alarm had failed.
- **Cause:** The release fell on the new dialog, whose guard against taps had ended, and a repeating Space pressed its focused button.
- **Fix:** The rest of a long press is ignored, wherever it lands.
- **Cost:** Taps within 500 ms of the release are ignored too.
- **Wrong turns:** The first tests passed the release without the fix: the test page's check for missed taps discarded that click, and a retry's new dialog passed for the old one. One also failed in long runs only, because Chromium prunes untapped entries from a full history; each test now starts with an empty one.
- **Test:** `AlarmReportTest.failedAttemptOutlastsTheReleaseOfTheFingerAndAReload`, `failureOutlastsTheReleaseOfTheSpaceKey`.
