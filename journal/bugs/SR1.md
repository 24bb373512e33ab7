# SR1: a full inbox erased unread messages from release 0.1.0

**Found by.** The tester of the store.

**Symptom.** After an upgrade, a full inbox erased 63 of 200 messages that `receive` had never returned.

**Cause.** Release 0.1.0 had no `UNREAD` bit, so its messages counted as read, and so as erasable.

**Fix.** Such a message also has no sequence number, which the conversion keeps as 0 in its order key. So the inbox recognizes it at each load, also in a store that 0.5.0 has converted,
and keeps it until `receive` returns it, the retention ends, or it gets a read mark. That mark is the sign bit of the state word.

**Wrong guess.** The first version set `UNREAD`. That would have shown a month of old messages as unread, which `MigrationTest` forbids.

**Cost.** None.

**Test.** `MigrationTest.fullInboxKeepsAMessageOfRelease010UntilItIsMarkedRead`.
