# RP10: `scenario import` overwrote its input

- **Found by:** an independent test of the trace importers, by a model.
- **Symptom:** A trace named encounters.csv in `--out` was replaced by the output.
- **Cause:** The writer truncated its file names in any directory.
- **Fix:** The input is never replaced. Outside a scenario's directory, a file is replaced only if it is empty or starts with the writer's own header.
- **Cost:** None.
- **Test:** `TraceImporterTest.importReplacesNeitherItsInputNorAFileOfTheUser`
