# RP11: the importer read a column `first` as the start time

- **Found by:** an independent test of the store and the clients, by a model.
- **Symptom:** With the header `first,second,start,end`, device IDs became start times.
- **Cause:** An earlier fix of the importer made `first` and `last` names of times, and the first matching column won.
- **Fix:** Only `first_seen` and `last_seen` name times, and only if no other column does.
- **Cost:** None.
- **Test:** `TraceImporterTest.recordedVariantsGiveTheSameEncounters`
