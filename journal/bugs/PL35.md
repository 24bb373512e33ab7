# PL35: the first request after a daemon's restart failed

- **Found by:** an intermittent failure of `DeviceTest`, "Unexpected end of file from server", traced by a model.
- **Symptom:** In a JVM that had already used `HttpURLConnection`, a `PUT` to a daemon that had restarted on the same port failed in 10 of 20 trials. An unanswered `POST` was also sent twice.
  The commands were not affected, but a program that embeds `NodeClient` was.
- **Cause:** `HttpApiClient` disabled keep-alive and the retry through system properties, which the JDK reads once. In the tests, Selenium came first.
- **Fix:** Each request says `Connection: close`, and each body is streamed. The client no longer changes the embedding program's properties.
- **Cost:** None.
- **Test:** `HttpApiClientTest`
