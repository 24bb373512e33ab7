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

## Results

`scripts/run-benchmark office-load CASE`, on real daemons with an unencrypted store. One run each, on 32 cores at a load of 40 to 70. A figure is the most CPU time that the event loop's thread used while one request waited, so it can be the sum of a few calls.

| Case | Before, s | After, s |
|---|---|---|
| `roll-out`: `staff sync` of 40,000, and listing the cards | 0.29 | 0.29 |
| All use their cards | 2.56 | 0.25 |
| 32 visitors at once | 0.18 | 0.13 |
| Two later 6-hourly rankings | 2.64, 3.10 | 0.26, 0.16 |
| Midnight ([GW4](bugs/GW4.md)) | 7.95 | 0.37 |
| After a suspend of 102 h | 7.69 | 0.55 (0.46 in an earlier run) |
| A network update ([GW3](bugs/GW3.md)) | Out of memory, in a node without a daemon | 4.43 |
| The first visitors after a restart | 0.99 | 0.29 |
| `full-store`, before and after [GW5](bugs/GW5.md) alone | 0.68, 0.54 | 0.12 |
| `supervisor`; `team`; `backlog` | | 0.09; 0.07; 0.24 |

The 0.7 s that [LM4](bugs/LM4.md) records for `team` no longer showed before these changes.

The office's heap was 385 MB after the roll-out, and 448 MB after 32 visitors; before, 395 and 433 MB. The last 100 cards of one supervisor took 0.77 s, against 0.56 s with 50 supervisors. A full office took all 80,000 reports and 40 alarms.

## What remains

- **A reload and a start** load and reconcile every contact in one call: 1.3 to 3 s for the first, and 2.2 to 3.4 s for the second. A daemon does that before it listens, and answered after 16 s, against 35 s before. After a network update or a storage error it does so in the loop.
  A step back of the clock repeats the reconciliation. Slicing it gains nothing unless the node may serve an unreconciled contact, whose block or due notices it does not yet know.
- **A suspend of days** expires all own envelopes, and reconciles every device with a deadline, in one call.
- **The collector.** With 400 MB of objects, the slowest requests took 0.8 to 2.3 s, far more than the loop's CPU time. Full collections are the likely cause; they were not timed.
- **The goal of 0.05 s.** A shard takes 0.05 to 0.1 s, and the same call may seal 128 items.
- An encrypted store's rotation in steps is tested, but was not timed.
