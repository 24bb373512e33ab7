# PG35: a malformed option value exits with 1

- **Found by:** an independent test of the CLI, by a model.
- **Symptom:** `outbox --state lost` and `--limit 0` exited with 1, and `--limit x` with 2.
- **Cause:** Only the API checked these values.
- **Fix:** The command checks them. An ID that names no message stays a refusal, whatever its form.
- **Cost:** None.
- **Test:** `ExitStatusTest`
