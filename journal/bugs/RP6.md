# RP6: `NA` became one phone

- **Found by:** an independent test of the trace importers, by a model.
- **Symptom:** Rows with a missing peer connected devices that never met.
- **Cause:** The list of missing values lacked `NA`, `None` and `-1`.
- **Fix:** They are refused like `NaN`.
- **Cost:** None.
- **Test:** `TraceImporterTest.malformedTraceIsRefusedBeforeAnyOutput`
