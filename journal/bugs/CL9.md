# CL9: hundreds of stalled local connections block the API

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** Beside 300 half-sent requests or 512 idle connections, a valid request fails for about 10 s. Encounters are not affected.
- **Cause:** The JDK's server gives each started request a thread, and at its connection limit refuses the new connection.
- **Fix:** Open, and not yet attempted. That server has no hook to drop an idle connection, and a higher limit only moves the threshold, so a fix needs another server.
- **Test:** `ApiOverloadTest.idleConnectionsDoNotBlockTheApi`, expected to fail
