# PL18: the setup screen handled a result from before a wipe

- **Found by:** an independent test of the app, by a model, as a lead from reading.
- **Symptom:** If the setup screen was closed before its success, the next one after a wipe reported that success and closed. It needs a process that Android has not yet ended.
- **Cause:** Only a screen discarded the result.
- **Fix:** The wipe discards it too.
- **Cost:** None.
- **Test:** `SetupActivityTest.wipeDiscardsTheResultThatNoScreenHasShown`
