# CL39: the request after an early error fails on a keep-alive connection

- **Found by:** an independent test of the API, by a model.
- **Symptom:** After a 401, 71 of 500 valid sends got a closed connection.
- **Cause:** The response preceded the body. Jetty then closed the connection, without `Connection: close`.
- **Fix:** Such a response first discards the available body, and has that header if more is outstanding.
- **Cost:** None.
- **Test:** `ApiOverloadTest.errorBeforeTheBodyAnnouncesThatTheConnectionCloses`
