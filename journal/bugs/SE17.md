# SE17: receipts do not follow a sender that has moved

**Found by.** a search for other cases of [SE14](SE14.md), by a model; shown by a unit test.

**Symptom.** Messages that arrived end `unconfirmed` if their receipt went to the sender's former home.

**Cause.** A move made the node seal its pending messages again, but not its receipts.

**Fix.** A new zone that the known ones do not cover makes the acknowledgments of the last 3 days pending again. Testing only the home was not enough ([SE24](SE24.md)).

**Cost.** They travel with the reply to the zone update; one scan of the inbox for each such move.

**Test.** `ReceiptTest.receiptsFollowASenderThatHasMoved`.
