# CL13: the API's description lacked the state `removed`

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** `GET /v1/blocks` returned a value outside the OpenAPI enum.
- **Cause:** The enum was written by hand, and nothing compared it with the code.
- **Fix:** Added the value, and a test of the enums.
- **Cost:** None.
- **Test:** `HttpApiTest.openApiEnumsListEveryState`
