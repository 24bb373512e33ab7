# K35: a malformed URL gets an HTML error

- **Found by:** an audit of the documents' promises, by a model.
- **Symptom:** `GET /v1/inbox?contact=%zz` gets status 400 without `error` and `code`.
- **Cause:** The JDK's server parses the URL, and answers before any handler runs.
- **Fix:** Open, and not yet attempted. Like [CL9](CL9.md), it needs another server.
- **Test:** `ApiOverloadTest.malformedUrlGetsAJsonError`, expected to fail
