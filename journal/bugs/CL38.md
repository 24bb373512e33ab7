# CL38: stalled requests with many headers exhaust the heap

- **Found by:** an independent test of the API, by a model.
- **Symptom:** About 300 connections without a token, each with 16 KB of short headers, ended a daemon with a 64 MB heap.
- **Cause:** Jetty ([CL9](CL9.md)) limits only the bytes of the headers, and keeps about 200 KB of objects for 3,200 fields.
- **Fix:** A request may have 100 header and trailer fields, counted while they are parsed. Jetty has no such setting, and a handler runs only after the last header.
- **Cost:** A subclass of Jetty's internal `HttpConnection`, which an upgrade may break.
- **Test:** `ApiOverloadTest.incompleteRequestWithTooManyHeaderFieldsIsDisconnected` and `incompleteRequestWithTooManyTrailerFieldsIsDisconnected`
