# The CPU cost of an encounter

## Problem

Release 0.2.0 scanned, hashed and sorted whole stores in every round. The goal was half its CPU on `highlands` 0.05, with delivery no lower.
**It was missed.** An encounter with nothing new no longer follows the store's size ([figures](cost-of-0.4.0.md#processing-time)),
but on `highlands` 0.02 the new protocol sends 48 GB against 24, and stores 96 million envelopes against 58.

## Runs

Seed 1, scenario hardware, `--threads 4`, one run each on a shared AMD EPYC whose load varied from 5 to 36. All but c1cafcf's at 0.05 ran under a profiler.
Cells are milliseconds of CPU per encounter, and the percentages delivered within 24 h and 72 h. Each change is by itself.

| Version | Scale 0.02 | Scale 0.05 | Kept |
|---|---|---|---|
| c1cafcf | 2.71; 63.8; 95.0 | 3.03; 61.8; 89.9 | |
| a14871c: block log, queries, sampled offers | 3.58; 65.9; 96.5 | | |
| a14871c with 1 MB streams, uploads of 32 blocks, and indexes for twice the stream | 3.20; 63.2; 94.9 | 3.27; 60.8; 89.2 | No: delivery is below c1cafcf's |
| a14871c with one lookup per offered entry, wanted copies counted by level, and no yielding direction | 3.68; 66.1; 96.6 | 4.64; 62.3; 92.3 | Yes |

The single lookup took the handling of offers from 11-12% of the profile to 6.8%. The total shows no gain.

## Profile and roofline

async-profiler, a14871c, 40 s in the middle of the run at 0.02: simulated disks 17%, ciphers 14%, offers received 11%, garbage collection 8%,
selection 7%, saving state 4%, opening nodes 4%, queries 4%, X25519 4%. No single step is left to remove.

A mean encounter has one handshake (0.15 ms), 183 frames (two cipher calls of about 1 us each), 1,250 offered entries (two cache misses of 0.1 us
on each side) and 250 stored envelopes (about 1 us each). That estimate is 1.3 ms, a third of the measured cost, and about the goal itself.
Reaching the goal therefore needs less traffic: only 23% of the bytes are envelopes that the receiver lacked.

## Changes that keep the results

`highlands` 0.02, seed 1, cut to 3 days (168,994 encounters), `--hardware android --threads 1`, serial collector, under a profiler, on a shared machine
with a load of up to 90. Every run gave the same `deliveries.csv`. Runs of one version differ by 6% of user CPU time, which is more than any gain,
so the changed methods' share of the profile decided.

| Change, each by itself | User CPU, s | Share of the profile | Kept |
|---|---|---|---|
| 74c6c8e | 417, 393 | | |
| 9e0a210, the base of the next three rows | 398 | | |
| Stored scores of the strata and hints of the zones; wanted copies found by level | 371 | 3.4% to 1.1% | Yes |
| Hash tables of 2.5 entries a slot, not 1.33 | 380 | 10.0% to 6.9% | No: an index grows by 17%, and memory limits a replay |
| Tables in place of the branches on each candidate for an offer | 392 | 10.0% to 9.5% | No |
| A query's filter as a `long[]` of 128 bits a value, not a `BitSet` of 64. The run also had a table of item lengths | 398 to 382 | 3.0% to 2.2% | Yes |

The last row only recovers what the simpler `ValueTable` had cost: the old one took 2.1%. **The net gain is about 2%.** With the scenario's hardware, the stored scores
took the share from 2.2% to 0.6%, and the total did not move (445 and 444 s).

| Share of the profile | Android | Scenario |
|---|---|---|
| Ciphers of frames and blocks | 10% | 21% |
| Simulated disks | 12% | 13% |
| Just-in-time compilation | 10% | 10% |
| Selecting offers | 10% | 6% |
| Looking up offered prefixes | 9% | 4% |
| X25519 | 6% | 5% |
| Garbage collection | 4% | 5% |

## Result

[Timed alternately](cost-of-0.4.0.md#processing-time) with c1cafcf, the CPU time is 1.12 times as long and the wall time 0.72 times, against goals of
0.5 and 0.4. The threads are busy for 83% of the time instead of 50%, and a phone exchanges 12.3 MB a day instead of 8.8.

## Release 0.5.0

After [one pass a round](offer-matching.md), the profile is cache misses: both nodes are cold, and each of about 3,400 offered entries touches several arrays on both sides.
All runs are `--hardware android` under async-profiler, on a shared AMD EPYC with a load of 50 to 100, so only concurrent runs and shares of a profile compare.

### Each change by itself

`highlands` 0.02, seed 7, from a checkpoint at 72 h to 96 h (54,828 encounters). Cells are samples of 10 ms in the changed code, of 48,000 in all. The ciphers took 2,220 to 2,320 in each run.

| Change | Code | Before | After |
|---|---|---|---|
| All chains of an offer advance together | Searching the salted table | 1,900 | 1,030 |
| The query shares the offers' pass | Query and pass | 4,990 | 3,100 |
| Bit masks and tables in place of branches | Selecting candidates | 4,750 | 3,460 |
| Slots are found and prefetched in a loop of their own; offered entries are in a table by value | Creating offers | 2,730 | 2,110 |
| The same prefetch | Applying answers, with the selection over the whole store | 2,600 | 2,050 |
| Weights are saved hourly, and the end of a stay is one flag | Saving the state | 1,120 | 640 |
| All of these | The encounters' threads | 39,150 | 32,660 |
| Then: weight, zone, hint, expiry and back-off in one word | Answering offers; creating them; selecting | 2,570; 2,110; 3,460 | 2,060; 1,920; 3,780 |

The last row gains only 0.8%, because a selection now reads 8 bytes a slot. It stays, since larger stores have more misses and the same window.
Delivery was 71.40 / 95.05% before and 71.40 / 95.02% after (24 h / 72 h, with the same first three days).
Not measured by themselves: ranking candidates in place, a search's reused buffers, and prefetching a batch's lookups. An encounter allocated 2.2 MB before those, 55% of it in offers and selection.

### At full size

One worker's profile on day 4, at e2436501, in a window that includes a restart: selection 17%, of which passes over a whole store 11; simulated disks 14%; the pass for offers and queries 12%; the daily opening 12%; answering offers 7%; ciphers 5%.
Travellers' stores make selection the largest item, which the small maps hide. A microbenchmark selects from 150,000 copies for 40 zones, best of 600:

| Variant | ms |
|---|---|
| The value function with branches on the zone, the relay flag and the price | 3.9 |
| Tables in their place; the same selection | 2.5 |
| Also values and strata in separate loops | 3.1; not kept |

### A full phone

`scripts/run-benchmark phone` with C1, 532,000 copies. The 0.4.0 column is from another machine.

| | 0.4.0 | Now | Cause |
|---|---|---|---|
| Allocated at opening | 310 MB | 38 MB | The saved state has the indexes' sizes, and one buffer reads every file (69 MB); the file cipher reuses its buffers |
| Read in the next four encounters | 86 MB | 1.7 MB | A header file has each item's checksum, so no segment is verified again |
| Allocated by a change of zone | 117 MB | 24 MB | One growth step, and entries written in place |
| State appended in a repeated encounter | | 12 kB, from 145 | Weights are saved hourly |

**A failure:** keeping a moved copy's "saved" bit made a change of zone take 2 s. `java.util.BitSet` scans for its highest word after each clear. The index has its own bit arrays now.
The change still writes 3.4 MB, because it renews most weights.

A kill now loses up to an hour of changes to copies' weights, and those to vaccines' weights since the last snapshot. New copies, removals, flags and hints are saved as before.

### Memory

`highlands` 0.02 at the end of day 4, for each phone. **The goal of 2.7 MB is missed.**

| MB | 0.4.0 | Now |
|---|---|---|
| Live heap; of that, the copy and vaccine indexes | 1.67; 1.44 | 1.87; 1.44, with a capacity of 47,000 entries |
| Simulated disk | 2.46 | 1.33 |

The disk lost its header files, and the state log is at most two snapshots instead of four. The column also includes the replay's own changes, and new routing weights.
The indexes keep half as much spare capacity, but have one more byte an entry. The heap's growth is outside them.

### Compaction

A compaction deleted a segment and then rewrote its live items, so a power loss in between lost copies that a gateway had acknowledged. It now appends, syncs and then deletes, on every node.
The cache leaves one segment free for that. If the durable log has taken that space, a node that has never been asked to sync its cache deletes first, and any other postpones the compaction. `CompactionTest` cuts the power at each step.

### Not built

| Idea | Why |
|---|---|
| An index of sorted, immutable runs | An entry has 25 bytes of columns, 5.3 of hash table and 6 to 10% of spare capacity. Runs would save at most 8 of those 33 bytes. But slots would no longer be in order of arrival, which recency needs, and every lookup would miss once in each run. The pass over the store gains nothing from the order |
| Valuation on demand | A round of `survey` 0.02 valuates 12,300 copies, accepts 8,900 and offers 1,750, for 8 to 10% of the CPU. The lightest levels have 60% of the candidates and 15% of the offers, so valuating a quarter of them would save about 2% (estimate), and would lose their copies when a peer lacks many |
| A pool for each round's selection | It is 9% of the allocation, and rounds have no common end at which to return it |

What is left follows the number of offered entries and of stored copies, which routing decides. In a round's first sample, old copies that were found held three times in a row are 41% of the entries, and 1% of them are wanted. They are offered for their weights.

### Timed against 0.4.0

4d300bdd and 26bfcc65 ran alternately, three times each without a warm-up, on an otherwise idle virtual machine: 32 AMD EPYC cores of a shared host, 128 GiB, OpenJDK 17.0.15. Both read the files that 0.4.0 generated:

    ./driftpost scenario generate --profile PROFILE --scale 0.05 --seed 7 --out map
    /usr/bin/time -f %M ./driftpost replay map --seed 7 --hardware android --out results

**The scenarios were shortened from 7 days.** `scenario.toml` had `measure_from_s = 86400`, `measure_to_s = 172800`, and a `duration_s` of the days below.
The runs therefore end before the scored messages' TTL of 72 h, and omit the later days with full stores. The whole week was not timed.

| Scenario | Commit | `timing.cpu_s` of each run | Median | Median `wall_s` | Within 24 h; by the end, % | Mean airtime, s a day | Median peak resident memory, GiB |
|---|---|---|---|---|---|---|---|
| `highlands`, 4 days | 4d300bdd | 5,699; 5,099; 4,670 | 5,099 | 164 | 64.91; 91.30 | 383 | 22.8 |
| | 26bfcc65 | 2,513; 2,364; 2,288 | 2,364 | 78 | 66.37; 93.34 | 386 | 18.5 |
| `survey`, 3 days | 4d300bdd | 4,656; 4,342; 4,206 | 4,342 | 140 | 55.39; 70.53 | 427 | 23.3 |
| | 26bfcc65 | 2,346; 2,036; 1,784 | 2,036 | 67 | 57.06; 73.18 | 408 | 19.2 |
| `survey`, 4 days | 4d300bdd | 8,833; 7,428; 6,512 | 7,428 | 238 | 55.39; 89.09 | 491 | 28.8 |
| | 26bfcc65 | 3,466; 2,768; 2,786 | 2,786 | 92 | 57.06; 91.20 | 471 | 22.5 |

| Scenario | Ratio of the CPU medians | Ratio in each pair | Floor | Goal |
|---|---|---|---|---|
| `highlands`, 4 days | 0.46 | 0.44; 0.46; 0.49 | 0.5: met | 0.25: **missed** |
| `survey`, 3 days | 0.47 | 0.50; 0.47; 0.42 | 0.4: **missed** | 0.2: **missed** |
| `survey`, 4 days | 0.38 | 0.39; 0.37; 0.43 | 0.4: met, but not in the third pair | 0.2: **missed** |

Delivery is higher in every row, and each commit's three runs wrote the same `deliveries.csv`. One commit's CPU times differ by up to 36%, which is more than the margin to either floor.
These maps have no messages between areas, so they do not show the cost of the full-size map's travellers.
