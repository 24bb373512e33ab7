# CL40: a request that waits 10 s for a thread gets no response

- **Found by:** an independent test of the API, by a model.
- **Symptom:** During a 12 s fsync, 16 of 40 complete requests got a closed connection.
- **Cause:** The timeout for the body was measured from the connection's last activity, and so included the time in the queue.
- **Fix:** It starts when the server begins to read the body.
- **Cost:** None.
- **Test:** `ApiOverloadTest.requestThatWaitsLongerThanTheBodyTimeoutGetsAResponse`
