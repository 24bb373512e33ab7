# The cost of 40,000 contacts

## Problem

The rebuilt channel layer made a send to a list, a start and the heap of invitations dearer than in 0.4.0. An office with 40,000 contacts should take 20 ms for an encounter, 5 s to start, and 300 MB.

**Method.** `scripts/run-benchmark office`: 40,000 imported contacts five days old, a list of 4,000, and 100 visitors with one report each, over BLE in virtual time. Times are the office's thread CPU,
on a 32-core EPYC at a load of 50 to 100, so a time varies by a factor of 2. Allocation and heap are exact. The JVM has the daemon's options.

## Each step by itself

| Step | Cause in the profile | Gain |
|---|---|---|
| A hash table in each address list; a removal leaves a tombstone | Each match and each removal scanned or moved millions of addresses: 11% of an encounter | With the next two rows and a bit set for the direct summary: encounter 62 to 41 ms, heap 311 to 247 MB |
| An idle day has fewer than 16 markers beyond 8,192 channels | Markers were 2.6 of the 3.8 million local addresses | 2.1 million addresses fewer |
| After a delivery, only new addresses are looked up among the copies | Each scan copied and tested all expected ones | Idle hour: 387 to 222 MB allocated |
| Addresses stream past the announcement's filter, beyond 65,536 | Indexing 960,000 values took 38% of an encounter | 41 to 21 ms; 34 to 13 MB allocated. Reverted: see below |
| The local list omits what the ranking has | Both had each day's first indexes | Heap 237 to 227 MB |
| Contacts are indexed by primitive maps | Four boxed keys and lists for each | Heap 247 to 235 MB |
| Recipients are cached until a contact or a fact changes, and a list's send marks only uncovered members | Five passes computed 4,000 standings, and 4,000 reconciliations found nothing due | Send 196 to 21 ms; 83 to 2 MB allocated |
| Marks without a deadline keep their order, and plain names skip normalization | A start sorted 60,000 marks, then visited the records in random order | Start with 20,000 contacts, in memory and warm: 460 to 280 ms |

**Failed.** Capping the index of addresses at 65,536 buckets, so that it fits a cache, made an encounter 50% slower: announcements are padded, so thousands of lookups each walked a chain of 15.

**Cost.** With 40,000 contacts, a burst of over 8 envelopes whose first 8 and first 3 markers are all lost waits for its re-send. Up to 8,192 channels nothing changes.
A tombstone wastes one address test until the next ranking.

## Result

Three runs each, the two releases at the same time. The encounter's row predates the revert below.

| | 0.4.0 | Now | Goal |
|---|---|---|---|
| Encounter, ms | 35, 33, 20 | 21, 15, 33 | 20 |
| Opening and the first maintenance, s | 4.2, 7.5, 4.5 | 6.8, 4.9, 8.4 | 5 |
| Send to the list, ms | 26, 19, 9 | 15, 16, 45 | |
| Live heap, MB | 243, 269, 244 | 216 | |
| Peak resident memory, MB | 959, 1,047, 1,011 | 802, 781, 823 | 300 |

The third run of the new build met the highest load. In memory and warm, with the builds at the same time:

| | 0.4.0 | Before | Now |
|---|---|---|---|
| Send to a list of 4,000; with the departure of its envelopes, ms | 10; 10 | 160; 186 | 10; 32 |
| Start with 20,000 contacts, ms | 85 | 467 | 280 |
| 40,000 open invitations; after the first ranking, MB | 84; 174 | 103; 201 | 90; 129 |

## Reverted: streaming the addresses

Beyond 65,536 addresses, a node hashed all of them again for each run of announcement pages, and indexed all pages again. The office's benchmark hid that: its visitors announce so little that one pass is enough.
With 4,000 contacts and a full peer, the passes were 47% of the profile. They also delayed the requests to the end of a run. Now every node hashes each address once for an announcement, into one index.

One run each, at a load of 50 to 85. The phone is `JAVA_OPTS=-XX:TieredStopAtLevel=1 scripts/run-benchmark phone 4000`.

| | Streaming | Index |
|---|---|---|
| Phone: repeated encounter, ms; MB allocated | 773; 39 | 174; 11 |
| Phone: encounters 5 to 24, ms | 539 | 224 |
| Address tests with 4,000 contacts: empty carrier; 30,000 copies | 576,000; 960,141 | Under 100,000 each |
| Office: encounters 41 to 100, ms; MB allocated | 24; 13 | 75; 22 |
| Office: live heap; peak resident memory, MB | 216; 681 | 216; 676 |
| Of 600 messages among 60,000 copies, fetched after 2, 4, 6, 8 and 10 s of BLE, with 40,000 contacts | 6, 6, 402, 402, 600 | 150, 264, 402, 543, 600 |

The index has spare capacity for the addresses that follow a match. By itself that cut the office's allocation from 34 to 22 MB, and saved no time: the run without it took 65 ms. The phone was measured without it.

**Cost.** The office's encounter with a nearly empty visitor takes about three times as long. Two options would keep the shorter time, and were not built.
Runs that double in length bound the passes, but a short visit loses up to half of the pages that it received. Streaming only short announcements keeps two code paths.

## An index without addresses

Of 212 MB of objects, the address lists took 58 and the idle windows with their keys 40. One run for each step, at a load of 50 to 130, so only heap and allocation are exact.

| Step | Cause | Gain by itself |
|---|---|---|
| One table of 4-byte slots for all addresses, with some address bits and the number of a run of indexes; a hit derives the run again. Beyond 8,192 channels, idle windows are dropped. The ranking is a counting sort in three passes, and keeps nothing for a window | Each address had 21 bytes, and kept its window alive | Heap 212 to 157 MB. No time |
| The loops that index an announcement's addresses and remove the delivered ones use plain arrays | `IntArrayList.add` between the loads kept their cache misses from overlapping: 4 to 7 ms in a test with arrays, 30 in the node | Encounter 67 to 35 ms |
| A large search keeps its arrays for the next one | They outlived a young collection, and forced a full one every five encounters | Allocation 24 to 5 MB an encounter, for 17 MB of heap |
| A window's key is loaded into Conscrypt | The JDK takes 1.5 µs for a key and 8 blocks, Conscrypt 0.4 | The first maintenance allocates 1.7 GB, not 2.2. Its time stays within the noise |
| The daemon's heap has a young generation of 24 MB and 20 to 40% free, with one malloc arena | The collector committed three times the objects | Resident 715 to 414 MB by the young generation, and to 324 by the ratios, with 2 processors. The full collections of a run take 3.8 s, not 2.4 |
| Two compiler threads | With 32 processors, the arenas of twelve stayed resident | Resident about 420 to 375 MB, on different machines |

The scan for own envelopes now looks each carried copy up in the index, in place of each address among the copies. A bit filter keeps that at 0.4% of a replay's CPU (`survey` 0.02); the whole package takes 4.3%.

**Not built.** Runs with full addresses would have saved only 6 MB. Scanning a short announcement without an index takes 1 ms a page, so it wins below about six pages; real visitors have more.
**Wrong guess.** I expected one key schedule for each window, in place of up to three, to shorten the start by a second. The cache of single addresses had saved most of them already, and dropped windows derive their keys again.

On an idle 32-core EPYC, alternately, three runs each. The phone has 4,000 contacts and 517,000 copies, and runs with `-XX:TieredStopAtLevel=1`.

| | f09c5adb | 5f45d394 | Floor |
|---|---|---|---|
| Office: encounter, ms | 28.2, 28.1, 29.9 | 21.7, 20.6, 22.2 | 20 |
| Office: opening and the first maintenance, s of the node's thread | 5.3, 5.5, 5.6 | 5.3, 4.8, 5.0 | 5 |
| Office: the first encounter, ms | 352, 325, 315 | 538, 589, 576 | |
| Office: live heap, MB | 216 | 176 | |
| Office: peak resident memory, MB | 759, 774, 792 | 426, 407, 424 | 300 |
| Phone: repeated encounter, ms | 111, 104, 118 | 103, 108, 108 | 100 |

The figures of 75 ms and 174 ms above were mostly the load of the machine.

## What remains

- **Every floor is still missed or just met.** The start's figure omits the collector's pauses, which the smaller heap has lengthened.
- **An encounter** hashes and indexes 960,000 addresses (half of its time), and hashes 120,000 direct addresses twice.
- **Memory:** of 176 MB, addresses take 32, the search's arrays 17, and devices, sessions and contacts about 110, in some 50 small objects for each contact. Keeping an idle channel only in the store would meet the floor.
- **A start** derives 360,000 keys and 2.7 million addresses in one call, which blocks a phone with 4,000 contacts for 0.9 s without the optimizing compiler. The other excess over 0.4.0 is the full reconciliation, which is what makes a missed mark harmless.
- **The phone** spends two thirds of an encounter in the JDK's AES without its instructions, nearly all for its copies and not for its contacts. Android's AES is native, which the benchmark does not model.
- A list's departure records each member's incarnation, where 0.4.0 set one bit.
- A channel from an invitation also has a pair chain, with five more windows, which the benchmark's imported channels lack.
