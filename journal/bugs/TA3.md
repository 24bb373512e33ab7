# TA3: the upgrade dropped one of two chosen offices (fixed)

- **Found by:** The tester of the alarm fixes.
- **Symptom:** Of two offices that were chosen with 0.5.0, only the last heard got alarms, without a warning.
- **Cause:** The other counted as former, and was merged into its successor, which hid its problem.
- **Fix:** As for [TA1](TA1.md). Two offices that 0.5.0 stored together both count as present, and a merged recipient keeps its problem.
- **Cost:** If one of the two has deleted the row, only its silence warns; the other gets the alarm.
- **Test:** `AlarmRecipientTest.twoOfficesStoredAsBareIdsBothStay`.
