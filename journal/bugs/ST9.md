# ST9: on a full disk, `inbox` and `outbox` print nothing

**Found by.** an independent test of the store, by a model

**Symptom.** They exited with `No space left on device` once the clock record was due.

**Cause.** Closing the node committed that record, and its failure discarded the result.

**Fix.** A storage failure at the closing is ignored. Each result was on disk when it was returned, and the rest is what a kill loses too.

**Cost.** None.

**Test.** `ReadOnlyDiskTest.nodeThatOnlyReadsClosesOnAFullDisk`
