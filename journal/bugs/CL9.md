# CL9: hundreds of stalled local connections block the API

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** Beside 300 half-sent requests or 512 idle connections, a valid request failed for about 10 s. Encounters were not affected.
- **Cause:** The JDK's server gives each started request a thread, and at its connection limit refuses the new connection.
- **Fix:** Jetty's core server replaces it. A request gets a thread only after its token is checked, and connection 513 closes the oldest one without an authenticated
  request. The JDK's server has no hook to drop an idle connection, and its settings only move the threshold or shorten the outage. The app has no HTTP server.
  After `Connection: close` Jetty omits the chunked encoding, so a truncated backup would have looked whole; streamed responses request it explicitly.
- **Cost:** The jar grows by 2.3 MB. On a loaded server with a 64 MB heap, the first answer comes after 1.0-1.4 s instead of 0.75 s, and the resident size at that moment is 130-150 MB instead of 82 MB.
  A request without `Host`, or with a path above the root, gets 400 instead of 403 or 404. The URL and the headers are limited to 16 KiB.
- **Test:** `ApiOverloadTest.stalledConnectionsDoNotBlockTheApi`
