# ST16: a deletion on a full disk hides the message and leaves its text

**Found by.** an independent test of the store, by a model

**Symptom.** The deletion failed, its repetition found no message, and the text stayed in the log.

**Cause.** The removal was committed before the erasure, which failed with the reserve file still in place. Only the next day's erasure read the stored request.

**Fix.** An erasure first frees the reserve. The removal commits with a flag, by which the due tasks, the closing of the node and a repeated deletion finish the erasure. The flag of the daily erasure could not serve, since each handshake sets it.

**Cost.** Each erasure writes the reserve file again, about three segments.

**Test.** `ErasureFaultTest`
