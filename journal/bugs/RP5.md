# RP5: a commented header with an extra column was ignored

- **Found by:** an independent test of the trace importers, by a model.
- **Symptom:** With `# i j t weight`, a device was read as the time.
- **Cause:** A comment counted only if it named exactly the needed columns.
- **Fix:** It also counts if it names them and has a word for each field of the rows.
- **Cost:** None.
- **Test:** `TraceImporterTest.recordedVariantsGiveTheSameEncounters`
