# RO1: a transferred worker's alarm reached nobody (fixed, unless a notice is lost)

- **Found by:** The tester of a roll-out.
- **Symptom:** After the first office deleted the row and the worker used a second office's card, `alarm raise` exited with 0, and nobody got the alarm.
- **Cause:** No office tells a phone of its departure, and a second card changed no recipient.
- **Fix:** The latest card names the present office. That office, its team and its supervisor are added, and the earlier one's contacts are reported as `former_office`. Replacing them caused [TA1](TA1.md). [The design](../alarm-recipients.md) has the rules.
- **Cost:** A worker who has rows at two offices must choose the first office again, once.
- **Test:** `AlarmConvergenceTest`, `AlarmRecipientTest.transferAddsWhatTheNextOfficeHasAndReportsTheRest`.

## A deleted row without another card

Such a phone had no warning until a message had gone unanswered for a week.

- **Fix:** Just before the office erases the channel's keys, it seals one notice. The phone then reports that office, and its teams and colleagues, as `row_deleted`, until it hears the office again or scans its card. A replaced phone gets none. Release 0.5.0 skips the notice.
- **Rejected:** Repeating it until it is acknowledged: the office would have to keep the keys of a phone that may be a thief's, and keep every other traffic off that channel.
- **Cost:** One envelope for each zone of a departed worker.
- **Open:** The notice is lost if it does not arrive within 72 h, or if the office has no space for it. A backup from before the notice lacks it too.
- **Test:** `AlarmRecipientTest.deletedRowIsReportedUntilTheWorkerReturns`; `deletedRowIsReportedToAPhoneThatWasOffForFourDays` is expected to fail. `AlarmConvergenceTest` no longer exempts the recipients of an ended secondment.
