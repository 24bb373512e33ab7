# K31: a send that ends in a crash or a 507 may have been stored

- **Found by:** an audit of the documents' promises, by a model.
- **Symptom:** A retry without an idempotency key sends a second message.
- **Cause:** The commit and the response are two events. A crash between them looks to the client like a crash before both, and a retry without a key looks to the node like a new message with the same text.
- **Fix:** None is possible without a key. The commands and the page always send one, and [CL11](CL11.md) makes it hold in headers and batches.
- **Test:** `HttpApiTest.idempotencyKeyIsTheSameInAHeaderABodyAndABatch`
