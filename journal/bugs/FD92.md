# FD92: a trace with swapped columns imported without an error

- **Found by:** an independent test of field cases, by a model.
- **Symptom:** Rows of `a b time`, without a header, became 17,773 phones over 34 seconds, not 30 over 8.2 days.
- **Cause:** Any number is a valid ID and a valid time.
- **Fix:** Without a header, a file with ten times more numeric devices than distinct times is refused, and the error asks for a header. Testing for Unix times would miss times from 0.
- **Cost:** A real trace of few steps and many devices needs a header too. A swapped one with under ten rows for each device still passes.
- **Test:** `TraceImporterTest.timesInADevicesColumnNeedAHeader`
