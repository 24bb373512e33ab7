# RP7: a second header dropped the rows before it

- **Found by:** an independent test of the trace importers, by a model.
- **Symptom:** Two concatenated files lost the first one's rows.
- **Cause:** The last header among the first 20 lines was taken.
- **Fix:** The header before the first row is taken, and its repeats are skipped. One that only follows rows is refused.
- **Cost:** None.
- **Test:** `TraceImporterTest.recordedVariantsGiveTheSameEncounters`
