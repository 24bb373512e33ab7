# CL53: an invalid chunked body got no response

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** The connection closed, which a client cannot tell from a lost response.
- **Cause:** The parser's failure arrived as an `IOException`, like a broken connection.
- **Fix:** A failure that the parser caused gets 400. Jetty reports too many trailer fields in the same way, so they get 400 too, and not 431.
- **Cost:** None.
- **Test:** `HttpApiTest.invalidChunkedBodyGetsAnErrorResponse`
