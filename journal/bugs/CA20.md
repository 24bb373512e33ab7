# CA20: a relay counts an author's blocks of new messages by their fsyncs

**Found by:** an independent test of carriers, relays and privacy, by a model.

**Symptom:** With fsyncs of 100 ms, six blocks of an author with 30 unsent messages were late, and only the first of another phone.

**Cause:** An own envelope is marked as sent on disk before it leaves. Only a round's first block synced unconditionally.

**Fix:** The phone seals the requested blocks in batches that double up to 32, and syncs before each. An fsync for each block would take 120 for one visit. Marking the whole visit at once would let a relay
that takes one block mark every message as sent.

**Open:** the test showed another fsync. After a burst, the count marker is sealed and committed before the next hello, as is any envelope that a timer makes due. Hiding it takes an fsync in every round of every link.

**Cost:** 9 fsyncs for a full Wi-Fi upload instead of 1. If the link breaks, up to 32 sealed blocks count as uploaded, and never more than have left (or 1).

**Test:** `RelaySyncTest`. `TimingLeakTest.authorOfABurstNeedsNoSyncBeforeItsHello` is expected to fail.
