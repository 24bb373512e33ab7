# The cost of moving and keeping copies

## Problem

Over half of a replay's CPU time was outside selection and offers, and a quarter had no name. The goal was to remove half of that.
**It was missed:** the changes below remove about a third of the items in the next table, or 10 to 12% of the nodes' time, and every one keeps `deliveries.csv`.

All runs use `--hardware android`, seed 7 and async-profiler, on a shared AMD EPYC at a load of 30 to 65. Shares are of the nodes' threads.

## Where it was

`survey` 0.05, hours 72 to 97, at 71f78463. An encounter took 5.4 ms, had 131 frames of 600 bytes, stored 324 copies and allocated about 2 MB.
The floors use unit costs measured on the same busy machine:

| Unit | ns |
|---|---|
| A load from a table of 1 GB: dependent; independent of the previous one | 240; 17 |
| Streaming a cold column, for each entry | 0.8 |
| Building a chained table, for each entry: warm; cold | 1.8; 2.3 to 3.2 |
| One call of Conscrypt's ChaCha20-Poly1305: 2 bytes; 480 bytes | 720; 850 |

| Item | Runs on a phone | Share, % | Floor, % | How the floor was counted |
|---|---|---|---|---|
| Frames' cipher | Yes | 6.3 | 4.4 | 262 calls of 0.9 us |
| Reading single items | The disk's part does not | 5.1 | 1.4 | 380 items of six overlapped lines and 100 ns |
| Searching the hash tables | Yes | 3.8 | 0.8 | Three searches a copy, of two overlapped lines |
| The log's parities | Yes | 3.6 | 0.1 | 32 bytes an instruction |
| Building the hash tables | No | 3.1 | 0 | A phone keeps them |
| Appending to the simulated disk | No | 2.7 | 0.8 | Four overlapped lines and one atomic update an item |
| Saving the copies' state | Yes | 2.3 | Not counted | |
| X25519 | Yes | 2.0 | 2.0 | Four operations of the fastest library |
| Opening: reading the segments | The disk's part does not | 2.1 | About 1.3 | Three overlapped lines an item, of which half are garbage |
| Opening: indexing | Yes | 1.5 | About 0.7 | A hash for each vaccine, and one insertion |
| Testing received envelopes for deliveries | Yes | 1.2 | 0.4 | The deliveries themselves |
| Hourly scans for expiry; for deliveries | Yes | 1.1; 1.0 | 0.3 each | One cold column |
| Collections; compilation | | 5.1; 5.8 | | Beside the nodes' threads |

## Each change by itself

`highlands` 0.02, hours 72 to 97. Cells are the share of the changed code, in runs with and without the change. One share varies by a tenth between runs.

| Change | Runs on a phone | Code | Before | After |
|---|---|---|---|---|
| The parities' XOR has one index for both arrays, so it is vectorized | Yes | `ParityColumns` | 4.1 | 0.1 |
| A vaccine is sent from the slot in which it matched | Yes | Sending vaccines | 2.9 | 2.1 |
| That, a record's vaccines prefetched together, and one search fewer for a copy | Yes | `SlotTable.find` | 3.2 | 1.6 |
| One loop tests a record's addresses, and deferred tasks run once for it | Yes | Receiving copies | 4.8 | 3.8 |
| Frames are sealed and opened in reused buffers | Yes | `FrameCipher` | 7.3 to 8.2 | 7.2: within the noise |
| That, retransmissions rebuilt from the records, and buffers allocated on demand | Yes | Allocation, MB an encounter | 2.01 | 1.79 |
| The expiry scan reads a page at a time | Yes | `removeExpired` | 0.7 to 0.9 | 0.6 to 0.9: within the noise. On `survey`, 1.3 to 0.9 |
| A record's items are read in one call, in which the simulated disk overlaps the misses | The call does, the gain does not | Reading items | 4.5 | 4.2 |
| A node keeps its tables if its thread continues with its next task | No | Building tables | 2.8 | 1.6 |
| The scan for deliveries filters a page without branches (`survey` 0.05, hours 72 to 82, after the new selection) | Yes | That scan | 1.8 | 0.7 |
| The shared items have 16 stripes instead of 256, whose objects stay in the cache (the same runs) | No | Looking up appended items | 2.5 | 1.9 |

**The parities were the surprise.** The daily erasure rewrites the durable log, and each start reads it, so every byte passes two layouts three times a day. The loop looked as if it were vectorized. It was also 47% of a large office's opening.

**Batched reads gained far less than the unit costs promised.** I expected 3 points. The three misses of an item were only half of its time. The rest is instructions:
finding the item among the tokens after its seek point (up to 120 in a run of vaccines), its checksum, and two copies.

## All together

71f78463 against 7e1d690b, which lacks the last two rows above, and has others' changes that alter no delivery. Each pair ran concurrently on two threads each, from hour 72 to 97, and wrote the same `deliveries.csv`.

| Scenario | The nodes' CPU seconds | Ratio | The process's, with the checkpoint's loading | Ratio |
|---|---|---|---|---|
| `highlands` 0.02, three pairs | 262 to 235; 257 to 230; 231 to 208 | 0.90 each | 372 to 345; 364 to 334; 336 to 313 | 0.93; 0.92; 0.93 |
| `survey` 0.05, one pair | 992 to 872 | 0.88 | 1,168 to 1,040 | 0.89 |

In the last pair X25519 and the salted pass took equal samples on both sides. Of its 12 points, the replay's own overhead gave about 2.5 (building tables, and the simulated disk), and code that a phone runs the rest.
The parities gave 3.3, searches 1.5, the delivery test 1.0, the frames' cipher 0.8 and the expiry scan 0.5.

**Alternating runs on a virtual machine of 32 cores did not confirm this.** Its host was busy, and the CPU time followed the wait for the host more than the commit. Seed 11, from hour 0, in the order of the runs:

| Run | Commit | CPU ms an encounter | Waiting for the host, s | Ratio of the medians |
|---|---|---|---|---|
| `survey` 0.05 to 56 h, 32 threads | 71f78463 | 5.22; 5.57; 5.37 | 110; 175; 194 | |
| | 3c111f77, without the delivery test and most of the buffers | 5.24; 5.51; 5.17 | 570; 399; 74 | 0.98 |
| `survey` 0.02 to 100 h, 24 threads | 71f78463 | 6.28; 7.39; 6.07 | 7; 424; 44 | |
| | 7e1d690b | 7.18; 6.93; 7.17 | 640; 590; 348 | **1.14** |

Among the runs with like waits the new code took 3 to 6% less. Such a run also includes the compiler's warm-up, and days with small stores.

## What failed

| Attempt | Result |
|---|---|
| Prefetching the items of a whole segment, 64 at a time | Reading at the start went from 1.7% to 1.9%. The processor already overlaps those copies. This is the third failure of the idea |
| [Gathering a save's entries](patches/gathered-state-entries.patch) in one loop without branches | 2.3% before, 2.1 to 2.3% after, and 8 more bytes allocated for each entry |
| Touching each line of a page before a scan | 1.6 to 1.5 ns an entry for a pass that spreads addresses, and nothing for building a table. Scans are within twice the memory's rate |
| Never releasing the tables | Tables fell from 5.4% to 2.7%, but expiry rose by 0.8 and collections by 2 points, for a quarter more heap |
| Conscrypt with direct buffers, which avoids JNI's copies of arrays | 1,320 ns a call against 850 |
| BoringSSL's fixed-base multiplication, 12 us against 26 | Conscrypt 2.9.0 has no public call that takes the private key |
| `-XX:MaxInlineLevel=7`; `-XX:InlineSmallCode=1000` | The nodes took 2 and 3% more. Compilation took the same, and 25% less |
| Prefetching allocations further ahead | 3% less in one concurrent pair, and then 194 s against 193 in two |
| Reusing the array of a received record | Not built: `DeliveryQueue` keeps records after the call |

## What stands in the way

| Item | Share now | Why it stays |
|---|---|---|
| Frames' cipher and X25519 | 8 to 11% | They are within 1.5 times the libraries' floor. A call costs 0.7 us before its first byte, and a BLE frame has at most 670 bytes |
| Simulated disk | 8 to 9% | Each item is two to four random lines of a table that all nodes share. Without the sharing a phone of `survey` would take 9 MB |
| Saving the state | 2 to 3% | It follows the number of changed copies. Fewer snapshots would take more simulated disk |
| Warming up | About 230 CPU seconds a run on 24 threads | The first day of `survey` 0.02 took 186 to 239 s there. A map of 2.5 times its size took 174 s on 4 threads. The threads run profiling code while the compiler's queue drains, and the compiler takes about 100 s itself. More compiler threads were not tried |
