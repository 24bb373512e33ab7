# AL1: no alarm recipient could be added beside a departed one (fixed)

- **Found by:** A reading of the code for root causes.
- **Symptom:** Saving the choice was refused while an unwritable recipient stayed selected.
- **Cause:** Every ID was checked, not only the new ones.
- **Fix:** A present recipient keeps its choice unchecked, and with it its warning.
- **Cost:** None.
- **Test:** `AlarmRecipientTest.recipientCanBeAddedBesideADepartedOne`.
