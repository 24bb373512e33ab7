# K32: a full disk answers 507 where 409 was expected

**Found by.** a fault test of real daemons, by a model

**Symptom.** 548 sends got 507 although the reserve file had been deleted.

**Cause.** Received messages, cache files and other programs also use the freed space. Each send then tried to compact, and that write failed the store.

**Fix.** The store first probes for the space that the compaction needs, and otherwise refuses the send. The send that first meets the full disk still gets 507, since its own write fails.

**Cost.** On a full disk, each compaction writes its size twice.

**Test.** `RecordStoreTest.diskWithoutSpaceForACompactionRefusesEnvelopes`
