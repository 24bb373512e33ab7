# AR1: a newly chosen colleague of a former office was trusted (fixed)

- **Found by:** The tester of the alarm fixes, by reading the code.
- **Symptom:** After a transfer the warning said "Choose someone else". Another colleague of the former office then had no warning, although that office had retired the phone.
- **Cause:** Any choice after the latest card counted as proof that the worker has both rows.
- **Fix:** Only a choice of the earlier office itself does, and then for all its contacts. The warning says so.
- **Cost:** A worker of two offices must have the earlier office among the recipients to end the warning.
- **Test:** `AlarmRecipientTest.newlyChosenColleagueOfAFormerOfficeIsReported`, `removingTheAddedOfficeConfirmsTheEarlierOne`.
