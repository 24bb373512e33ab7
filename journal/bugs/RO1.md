# RO1: a transferred worker's alarm reached nobody (fixed)

- **Found by:** The tester of a roll-out.
- **Symptom:** After the first office deleted the row and the worker used a second office's card, `alarm raise` exited with 0, and nobody got the alarm.
- **Cause:** No office tells a phone of its departure, and a second card changed no recipient.
- **Fix:** The latest card names the present office. That office, its team and its supervisor are added, and the earlier one's contacts are reported as `former_office`. Replacing them caused [TA1](TA1.md). [The design](../alarm-recipients.md) has the rules.
- **Cost:** A worker who has rows at two offices must choose the first office again, once.
- **Test:** `AlarmConvergenceTest`, `AlarmRecipientTest.transferAddsWhatTheNextOfficeHasAndReportsTheRest`.
