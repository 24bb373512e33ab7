# K11: a false `delivered` after a rollback of the disk

**Found by.** The project's own fault tests and reviews.

**Symptom.** A new message took the address of one from the lost state, and the vaccine of that one counted as its receipt.

**Cause.** A vaccine names only an address.

**Fix.** A rollback needs a restart, and addresses belong to one day. So a message that is sealed with stored keys on the first day of sending after a start waits for a receipt with its ID. If the vaccine has erased its only copy, it is sealed again at once.

Repeats remain: "switched off from t1 to t2" and "ran, and was rolled back to t1" give the same disk and clock.

**Cost.** On that day, a lost receipt costs a re-send or leaves `unconfirmed`, where the vaccine was enough. A network with `receipts=0` keeps the fault.

**Test.** `RestoreRepeatTest.vaccineOfALostMessageIsNoReceiptAfterARollback`. The two tests of a rollback in `OpenRestoreBugTest` are expected to fail.
