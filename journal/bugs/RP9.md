# RP9: common ISO 8601 times were refused

- **Found by:** an independent test of the trace importers, by a model.
- **Symptom:** `08:00Z`, `08:00:00+01` and `08:00:00+0100` were not times.
- **Cause:** `Instant.parse` takes one form.
- **Fix:** A `DateTimeFormatter` with optional seconds and a lenient offset.
- **Cost:** None.
- **Test:** `TraceImporterTest.recordedVariantsGiveTheSameEncounters`
