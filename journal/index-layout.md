# The layout of the copy index, and a replay on one machine

## Problem

At the design size a replay's workers held 102 GB of heap and 83 GB of simulated disk ([where-the-time-goes.md](where-the-time-goes.md)), so the week did not fit 128 GB.
A class histogram of one worker on day 4 gave 2.4 MB a phone, of which 2.2 were the indexes of about 67,000 copies and vaccines.
The heap also needed 40% of headroom, because the indexes grew by copying and were rebuilt daily.

All runs below use `--hardware android`, seed 7 and async-profiler, on a shared AMD EPYC with a load of 60 to 120. Compared variants ran concurrently, once each; 3% of a total is noise.
**The design size was not run on one machine.**

## An entry

| Bytes | Before | Now | How |
|---|---|---|---|
| Address | 8 | 8 | The salted pass reads it in every round |
| Attributes and flags | 9 | 8 | A weight has 64 steps an octave instead of 256, the back-off ends at 3, and the expiry has the header's range |
| Location, length, checksum | 8 | 4 | The checksum follows the item on disk, the length is a size class, and a segment has at most 2 MiB |
| Hash table | 5.3 | 0 | It exists only while a replayed node runs. A device keeps it, at 6 to 8 bytes |
| Bits | 0.5 | 0.6 | |
| Spare capacity | 7% | 60 kB a phone | Pages of 1,024 entries |
| Total | 33 | 21.5 | |

**The table is a cache.** A chained table takes 1.2 ns an address to build on an idle core, and 2.4 on a busy one, so `Node.releaseTables` lets a host drop it after each task.
**Pages are reused,** by the next index that grows on the same thread, and after a restart by the next node that opens.

| Rejected, by calculation | Why |
|---|---|
| Sorted immutable runs | 18 bytes, but slots lose their order of arrival, and each lookup misses once in each run |
| A table of 8-bit tags and 16-bit slots | Still 3.5 bytes |
| One table of envelopes for all nodes, with 4-byte references | 15.5 bytes, but the salted pass would take a cache miss for each address |
| An entry of 16 bytes | The attributes and the location need 82 bits at the least |
| Opening only the districts that are running | Travellers and hubs join all districts within hours |

## What it cost

`survey` 0.02 to day 3, 161,861 encounters. Cells are samples of 10 ms.

| | Before | Pages, no table | |
|---|---|---|---|
| The nodes' threads | 82,100 | 88,200 | **7% more** |
| Hash tables; of that, building them | 2,800; 270 | 4,800; 2,260 | |
| Selecting offers | 11,100 | 14,700 | The indirection of pages |
| Opening | 1,080 | 770 | No checksum for each item |
| Garbage collection | 4,030 | 3,320 | In a heap of 3 GB instead of 4 |
| Full collections after the start | 2 | 1 | |
| Delivered by then | 17.37% | 17.37% | |

I expected the table to be free, since a new one is in the processor's cache. It is not there for long: the two salted passes and 2 MB of allocation evict it, and the next cache level takes about 100 ns on this host.

## Taking the time back

| Change, by itself | Code | Before | After | Kept |
|---|---|---|---|---|
| One record for each destination in the valuation | A whole selection, us | 730 | 615; 624 without pages | Yes |
| Then the attributes read once, as a word | The same | 594 | 588 | Yes: it moved the bit layout out of the index |
| An item's reference count beside its bytes, and a prefetch of 64 items | Appending to the simulated disk, samples | 3,660 | 2,490 | Yes |
| The same run: a thread takes the successor of its task | All threads, with the row above | 31,600 | 30,200 | Yes, but the row above explains most of it |
| Prefetching the chains of a record's copies | Receiving copies, in multiples of the ciphers' time | 1.35 | 1.18 | Yes: 0.8% of the total |
| `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | The compiler; the nodes' threads | 183 s; 1 | 49 s; 1.026 | No: it pays only below about 5,000 CPU seconds |
| An 8-bit filter in each bucket's head | Searching; building | 2,270; 1,410 | 2,300; 2,240 | No |
| Trusting a selection's slots unless the log of removals names them | Creating offers; answering them | 4,180; 4,260 | 3,630; 4,610 | No: the misses moved |
| Prefetching items in a bulk read | Opening a phone of 77,000 entries, ms | 40 | 46, under the profiler | No, for the second time |
| Valuating straight from the bits of heavy slots, with the page in a register | A whole selection, us | 1,680 | 1,500 | No: 1% of a replay for a second loop |
| Inserting four addresses at once, or in two loops | Building a table, ns an address | 2.5 | 2.2; 2.9 | No |

The selections and the opening are microbenchmarks on phones of a checkpoint. Samples are from 10 to 12 hours after one: of `survey` 0.02 for the disk, the successor and the compiler, and otherwise of `highlands` 0.02 with `--load 3`.
A candidate still takes 37 ns on a busy core, which is about 180 instructions. Valuating only a quarter of the light copies of a sample would save 1.6% (estimate).

**Valuation on demand cannot help a pass over the whole store.** I expected most links to end among the valuable copies. In 5,565 such passes at `--load 3`, 90% went on to strata that barely pay.
A pass had 48,000 candidates, offered 10,000 of them from all levels, and found 7% wanted. Those entries cost twice as much as the selection.

**The goals of a quarter and a fifth of 0.4.0's CPU time are missed.** They need fewer offered entries and fewer copies held.

## The simulated disk

A parse of every fifth phone of a checkpoint at 72 h, in kB a phone:

| | `survey` 0.02 | `highlands` 0.02, `--load 3` |
|---|---|---|
| Copies and vaccines | 34,000 | 77,100 |
| Cache segments: size; references | 6,280; 222 | 20,340; 644 |
| State log | 292 | 650 |
| Durable log and parity | 133 | 261 |

| Change | By itself |
|---|---|
| A state entry has 6 bytes instead of 7 | The pool's peak fell from 832 to 764 MiB |
| The directory is synced after a replaced state file is deleted | The file had stayed until the next snapshot, as a power loss would bring it back. The peak fell from 1,520 MiB by day 3 to 1,299 in the ten hours after it |
| State logs and header files spill in extents of 32 kB, and are not read back when deleted; relays' blocks no longer spill with them | Not timed. The disk here read 4 kB blocks at 32 MB/s a thread, and wrote large ones at 350 |
| The oldest cache segments spill, not the chunk that has just filled | With the oldest 40% of all chunks spilled, 2.5% of the cache's reads went to the spill file. So did 78% of the durable log's, which therefore spills last |

## The design size

| Extrapolated to 67,000 entries | MB a phone | GB |
|---|---|---|
| Indexes | 1.44 | 58 |
| Channels, seek points, shared items, logs | 0.37 | 15 |
| Simulated disk that encounters read | 0.8 | 32 |
| State logs | 0.57 | 23 |

The week then ran on 12 workers at c144b63e, with 7.8 ms of CPU an encounter. Their heaps held 69.9 GB after their last collections (60.9 live on day 4), and the disks peaked at 53.3 GB.
That is 3.1 MB a phone instead of 4.6, **above the floor of 2.7.** It fits 128 GB only with the state logs and the oldest references spilled, and 32 cores would need at least 78 minutes, against a floor of 75.

**A failure:** `highlands` 0.1 with an old generation of 5.5 GB filled it during day 4, and the watchdog stopped the run. It had needed four full collections until day 3.

## Timed against 0.4.0

By the method of [encounter-cost.md](encounter-cost.md#timed-against-040): four days at scale 0.05, three alternating runs on 32 idle cores. 6b295595 also has other changes, such as sorted offers.

| Scenario | Commit | CPU seconds | Ratio of the medians; in each pair | Within 24 h; by the end, % | Median peak resident memory, GiB |
|---|---|---|---|---|---|
| `highlands` | 4d300bdd | 6,269; 4,931; 4,995 | | 64.91; 91.30 | 23.1 |
| | 6b295595 | 2,768; 2,317; 2,201 | 0.46; 0.44, 0.47, 0.44 | 66.17; 93.40 | 16.1 |
| `survey` | 4d300bdd | 8,920; 7,219; 6,455 | | 55.39; 89.09 | 28.5 |
| | 6b295595 | 3,268; 2,977; 2,716 | 0.41; 0.37, 0.41, 0.42 | 56.72; 91.13 | 18.1 |

26bfcc65 had 0.46 and 0.38. So the layout gained no CPU time, and **`survey` now misses its floor of 0.4,** by less than the runs differ.
A phone took 1.3 MB of heap and 0.8 of simulated disk in `highlands`, and 2.1 and 1.1 in `survey`.

A full phone (`scripts/run-benchmark phone`, C1, on the busy machine, concurrently with the old layout) allocates 34 MB at opening instead of 38.
A change of zone takes 166 ms instead of 242, because the labels merge before the table is built. The first maintenance (272 ms) and a repeated encounter (159 ms) did not change.

## Three times the load

`highlands` 0.02 with `--load 3` holds 77,000 entries a phone on day 3. Its profile has the same parts in about the same shares, and none that grows faster than the store.
A map of four districts at that load, and 100,000 phones, were not run.
