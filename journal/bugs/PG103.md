# PG103: a mistyped position was sent as fact (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** Swapped coordinates showed in bold, 6,073 km away. `27.7172 N, 85.3240 E` and parentheses were refused, which held up the alarm.
- **Cause:** An alarm skipped the check of `PUT /v1/position`, and the parser took only bare numbers.
- **Fix:** The response has that check's `position_error`. The page sends the alarm at once without an unreadable or doubtful position, and offers to correct it or to send it anyway. It reads hemisphere letters and brackets.
- **Cost:** A correction is a second alarm. A program's or a satellite's position is sent as given, since it may be true.
- **Test:** `AlarmReportTest.doubtfulPositionIsLeftOutAndHoldsNothingUp`.
