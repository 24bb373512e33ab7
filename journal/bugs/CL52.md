# CL52: the API ignored the body of a DELETE

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** `DELETE /v1/contacts` with `{"delete_messages":true}` answered 200, and erased no message.
- **Cause:** Only POST and PUT had their body parsed.
- **Fix:** The body of every request is parsed, and its parameters join those of the query.
- **Cost:** A GET or DELETE with a body that is no JSON object now gets 400.
- **Test:** `HttpApiTest.bodyOfADeleteHoldsParametersToo`
