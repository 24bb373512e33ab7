# ST34: one bad sector makes a backup directory unopenable

- **Found by:** an independent test of the store, by a model.
- **Symptom:** With the last sector of a full segment zeroed, a directory of three copies was refused, and the error's advice opened 100 of 300 messages.
- **Cause:** A segment without its end marker counted as one that a copy had shortened.
- **Fix:** If no state is whole, recovery keeps the last copy where only segments with invalid bytes at their end lack the marker, and reports the damage. The error always offers the opening as a damaged store first.
- **Cost:** A copy that was interrupted inside its last missing segment opens with a damage warning, and is not refused. If the sector held a needed retire entry, the directory is still refused.
- **Test:** `OverwrittenStoreTest.lostEndMarkerInARepeatedBackupCostsOnlyItsRecords`
