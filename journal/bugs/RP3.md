# RP3: the importer took unrecognized columns by position

- **Found by:** an independent test of the trace importers, by a model.
- **Symptom:** With `id,from,to,start,end`, row numbers became devices.
- **Cause:** An unnamed column took the first unclaimed field, even if several were left.
- **Fix:** More names are recognized, and a header that leaves a choice is refused.
- **Cost:** A header with unknown names and extra columns must be renamed, also where the position was right.
- **Test:** `TraceImporterTest.recordedVariantsGiveTheSameEncounters`
