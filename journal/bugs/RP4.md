# RP4: R's row names were read as times

- **Found by:** an independent test of the trace importers, by a model.
- **Symptom:** A filtered data frame from `write.table` gave a trace of 25 s.
- **Cause:** Only consecutive numbers counted as row names.
- **Fix:** Distinct quoted first fields, in rows with one field more than the header, are row names. Without quotes the file is ambiguous, and is refused.
- **Cost:** None.
- **Test:** `TraceImporterTest.recordedVariantsGiveTheSameEncounters`
