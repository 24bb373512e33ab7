# RP8: a ONE connection ended at a simultaneous down and up

- **Found by:** an independent test of the trace importers, by a model.
- **Symptom:** `0 up`, `10 down`, `10 up` gave one encounter of 10 s.
- **Cause:** Without a later event, both states at one time counted as down.
- **Fix:** The state before decides then.
- **Cost:** None.
- **Test:** `TraceImporterTest.connectionThatGoesDownAndUpAtOneTimeStaysUp`
