# FD90: a damaged `api-token` stops an unattended relay

- **Found by:** a field test of 0.4.0, by a model.
- **Symptom:** With an empty or zeroed token file, the daemon exited at every start.
- **Cause:** A missing token was replaced, but a damaged one was refused.
- **Fix:** The daemon replaces it at its start, and logs that. A command still refuses it, since a running daemon has the old token.
- **Cost:** Clients need the new tokens.
- **Test:** `DataDirectoryCommandsTest.daemonReplacesADamagedApiToken`
