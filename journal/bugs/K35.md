# K35: a malformed URL gets an HTML error

- **Found by:** an audit of the documents' promises, by a model.
- **Symptom:** `GET /v1/inbox?contact=%zz` got status 400 without `error` and `code`.
- **Cause:** The JDK's server parses the URL, and answers before any handler runs.
- **Fix:** The server of [CL9](CL9.md) passes its own errors to a handler, which writes JSON.
- **Cost:** That of CL9.
- **Test:** `ApiOverloadTest.malformedUrlGetsAJsonError` and `longUrlGetsAJsonError`
