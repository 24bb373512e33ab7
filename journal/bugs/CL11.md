# CL11: an idempotency key differed between header and body

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** A non-ASCII `Idempotency-Key`, repeated in a body, sent a second message. A batch ignored the header.
- **Cause:** The JDK's server reads headers as ISO 8859-1.
- **Fix:** A header that is valid UTF-8 is read as such; browsers and Python send ISO 8859-1, which stays valid. A batch gives the header's key to each send without one.
- **Cost:** None.
- **Test:** `HttpApiTest.idempotencyKeyIsTheSameInAHeaderABodyAndABatch`
