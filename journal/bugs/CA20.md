# CA20: a relay counts an author's blocks of new messages by their fsyncs

**Found by:** an independent test of carriers, relays and privacy, by a model.

**Symptom:** With fsyncs of 100 ms, six blocks of an author with 30 unsent messages were late, and only the first of another phone.

**Cause:** An own envelope is marked as sent on disk before it leaves. Only a round's first block synced unconditionally.

**Fix:** The phone seals the requested blocks in batches that double up to 32, and syncs before each. An fsync for each block would take 120 for one visit. Marking the whole visit at once would let a relay
that takes one block mark every message as sent.

**Cost:** 9 fsyncs for a full Wi-Fi upload instead of 1. If the link breaks, up to 32 sealed blocks count as uploaded, and never more than have left (or 1).

## The fsync before the hello

The test showed another fsync. After a burst, the count marker was sealed and committed before the next hello, as was any envelope that a timer made due.

**Cause:** A round sealed before it knew its peer. The first guess was that hiding this takes an fsync in every round of every link. But an envelope has to be durable only before it leaves.

**Fix:** Nothing is sealed before the hello. On a relay link, the due envelopes share the fsync of the first upload batch. A phone round seals after the peer's hello, and syncs unconditionally
unless that hello proves `resident`; a resident is offered the new envelopes anyway. A round with an unproved peer seals nothing.

**Cost:** Two days of `highlands` 0.02 (800 phones), seed 21, `--hardware android`, one run each on a loaded machine:

| | Before | After |
|---|---|---|
| Delivered within 24 h; by the end | 72.95%; 90.47% | 72.95%; 90.64% |
| BLE airtime per phone and day | 3.60 min | 3.60 min |
| Bytes written per phone and day | 2.543 MB | 2.549 MB |
| CPU per encounter | 4.25 ms | 4.37 ms |

On the first day, the state logs had 254 commits for each phone before the fix, and 256 with it. The first guess, an fsync before every hello except on a known `resident` link, had 392.
Each commit is an fsync; the counts include the 6 relays.

A `worker` link that stays up, as on Wi-Fi, has one more fsync in each idle round: 78 an hour instead of 19. An idle `resident` link keeps its 26.
In virtual time, which has no fsync, the delay between two contacts is unchanged; on a real `worker` link it grows by one fsync on each side, and the two overlap.

**Not hidden:** fsyncs outside a round, such as that of the owner's `send`. They block the event loop, so a peer that probes continuously can time them. The threat model says so.

**Test:** `RelaySyncTest`, and the three `authorOfABurst` tests of `TimingLeakTest`.
