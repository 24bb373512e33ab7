# The longest call of an office

## Problem

The event loop has one thread, so a long call stalls every encounter and request. The floor is 0.5 s at 40,000 contacts, and the goal 0.05 s.
After [LM4](bugs/LM4.md) and [LM5](bugs/LM5.md), `scripts/run-benchmark office-load roll-out` still showed calls of 2.6 s during the roll-out, 2.6 and 3.1 s at the 6-hourly ranking, and 8 s at midnight.

## The ranking

| Option | Verdict |
|---|---|
| Build the next ranking in slices, beside the old one | It needs 60 MB more, of the 100 that are free. Its three passes also need windows that do not change in between |
| Shards with one shared index | The index stores no addresses, so a shard's entries cannot be removed |
| Shards in the order of creation | Busy contacts are often created together, and would share one shard's budget |
| Shards by a hash of the channel's ID, each with its own index | Chosen |

A shard with over 1,024 channels splits by the next bit of the hash, and has that share of the test budget. Its channels are a random sample, so its cut-off value is near that of a ranking of all. A node with up to 1,024 channels has one shard, and behaves as before.

**No lookup misses an address.** A ranking covers senders whose clocks are 3 h ahead, so it stays usable for 15 minutes after its period. The loop replaces one such stale shard in each turn, while encounters go on.
A shard that is missing or older, as after a start or a suspend, is ranked by the next lookup, whatever that costs. To keep that from happening, the loop lets frames wait until none is left, and meanwhile answers requests.
Serving peers from a partial table was rejected: a whole announcement is requested only every 15 minutes, so a short visitor's alarm could be missed.

**Cost.** A lookup probes the filter of each of an office's 64 shards, and each step filters the list of all channels, which is a tenth of its time. One very busy channel gets at most its shard's budget, about 15,000 addresses.

**A mistake.** The loop asked whether work remained outside its `try`, and that question read the store. After a storage failure it ended the loop's thread. `EventLoopTest` caught it.

## The daily erasure

It saved every channel, rewrote every segment with a dead key, and encrypted the whole log under a new key. Now a step saves 1,024 channels, or rewrites or re-encrypts one segment of up to 4 MB. The erasure covers the log up to its position after the last save, since each later commit leaves another dead body, and a busy office would never finish.
A request for an erasure that arrives in between stays pending for the next day. The erased epoch is stored last, so a crash repeats everything.

**Cost.** Each step deletes the reserve file and writes it again.

**Tests.** `AddressShardTest`, `DailyErasureTest`, `EventLoopTest`, `StoreFilesTest.keyRotatesInParts…` and `RecordStoreTest.erasureInPartsEnds…`.
