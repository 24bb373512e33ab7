# RP17: a comment divided a trace's times by 1,000

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** With `# Teams of the first week` above the rows, a contact of 4,990 s lasted 5 s.
- **Cause:** The fix of [RP15](RP15.md) took every word that ends in "ms" for the unit.
- **Fix:** The unit is a word of its own, or follows the name of a time.
- **Cost:** An unknown name with the unit attached in lower case, such as `seenms`, is read as seconds.
- **Test:** `TraceImporterTest`
