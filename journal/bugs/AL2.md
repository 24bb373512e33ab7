# AL2: the smallest store refuses a send while it holds read messages (open)

**Found by.** The test of [RV2](RV2.md).

**Symptom.** A phone with a capacity of 32,000 bytes refuses a send as `store_full`, although erasing read messages would free enough. Deleting them helps.

**Cause.** A send reserves about 6 kB of the 12,322 bytes that may be live, and erases finished messages only until 2 kB are free.

**Failed attempt.** Erasing for the whole reserve, at each send or all the time, passes the test. But such a store then erases a message moments after `receive`, and 12 of 600 simulator seeds reported a delivered message as gone.
The traced one had kills after the delivery, which fits [K15](K15.md). A refusal is the lesser harm.

**Test.** `MessageSpaceTest.smallestStoreErasesReadMessagesForASend`, expected to fail.
