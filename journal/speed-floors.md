# The last speed steps of 0.5.0, and its floors

## Problem

Before the release, the replay needed 3.1 MB a phone (floor 2.7), and an office's encounter 21 to 22 ms (floor 20). A replay of 100,000 phones that lost a worker idled for about four minutes after it resumed.

## Where the simulated disk was

Every file of `survey` 0.02 at 96 h, with `--hardware android`. A phone has about 35,000 copies and vaccines.

| kB a phone | Content | In memory |
|---|---|---|
| Cache segments, of which about half is garbage | 8,807 | 296, and 18 in partly filled chunks |
| State log: a snapshot of 217, and changes | 320 | 324 |
| Seek points, in the heap | | 51 |

The replay's own logs took 221 kB of heap there. That is probably an effect of the small map, which traces one envelope in 8; the design size traces one in 512.

## Each step by itself

`highlands` 0.02 to 60 h, seed 7, `--hardware android`, one run each on a shared Xeon at a load of 70 to 110. **Each wrote the same `deliveries.csv`.** Their CPU times (733 to 756 s) differ by less than the noise.

| Step | Measure | Before | After | Kept |
|---|---|---|---|---|
| References of 3 bytes, and chunks of 1 kB instead of 4 | Peak of the simulated disks, MB | 411 | 368 | Yes |
| Seek points of 4 bytes, with less spare capacity | Heap, kB a phone; by calculation | 51 | 23 | Yes |
| State entries of 4 bytes, grouped by 4 kB of their segment | Peak of the simulated disks, MB | 368 | 328 | Yes |
| | A phone's writes, MB a day | 1.22 | 1.16 | |
| An address search has 65,536 buckets, and a page walks its chains together | An office's encounter, ms; three alternating runs on an idle EPYC | 22.1, 23.6, 20.8 | 21.3, 22.3, 19.9 | Yes: 4% |
| Skipped slices are only counted, and faults are in arrays | Skipping three days of `highlands` 0.2, s of CPU | 7.4, 7.8, 7.4 | 2.8, 2.5, 2.2 | Yes |
| The coordinator's two readers skip at the same time | Not timed | | | Yes |
| Conscrypt loads the key of every batch under 256 addresses | Samples in the hash, over those in the frames' cipher | 0.52 | 0.56 | No: the key schedules halved, but the native calls cost more |
| The hash writes its blocks in place, without bulk copies | ns an address with C2; with C1 | 2.07; 171 | 1.62; 187 | No: under 1% of a replay, and a phone would pay |

A state log is replaced after as many entries as before, so the short entries change no weight. Smaller files can still move a compaction, and with it the order of slots after a restart. That changed no delivery in this run.
A replay on two workers, of which one was killed after the second checkpoint, wrote the same `deliveries.csv` as one process. The resume was not run again with 100,000 phones.

**Wrong guesses.** I expected the buckets to save a third of an office's encounter, since insertions took that share on the busy Xeon, where the step gained 27% in one concurrent pair. On the idle EPYC they miss the cache far less.
I also expected offsets to be mostly ascending in a snapshot, so that differences would do. Removals reorder the slots, and only 62% of the differences fitted a byte.

**Not built.** Compacting at a third of garbage would save a quarter of the references, and a state log of 1.5 snapshots an eighth of its size. Both make real phones write more for the simulator's sake.
The generator took 211 s at scale 2.5 and 46 s at 1, on different machines. Its encounter sampler is the largest part of its profile at 0.2, and has no loop that grows faster than the map.

The smaller state log also led a test to [a duplicate after a power loss](bugs/copy-under-both-labels.md).

The short state entries cost CPU: saving takes 3.1% of the nodes' time instead of 2.6. Three concurrent replays of `survey` 0.02 to 72 h took 5.55 ms an encounter at 26906dd0,
5.57 with the memory steps (the same `deliveries.csv`), and 5.61 at 06868672, which also has new routing rules. **These steps gained no CPU time in a replay.**

## Timed against 0.4.0

4d300bdd and 06868672 ran alternately, three times each without a warm-up, on an idle virtual machine with 32 AMD EPYC cores of a shared host. Cells are in the order of the runs.
The replays are the first four days, by the method of [encounter-cost.md](encounter-cost.md#timed-against-040).

| Scenario | Commit | CPU seconds | Within 24 h; by the end, % | BLE, min a day | Median peak resident memory, GiB | Heap + simulated disk, MB a phone |
|---|---|---|---|---|---|---|
| `highlands` 0.05 | 4d300bdd | 5,863; 5,153; 4,474 | 64.91; 91.30 | 6.39 | 23.2 | |
| | 06868672 | 2,702; 2,296; 2,244 | 66.12; 93.42 | 5.96 | 15.6 | 1.3 + 0.58 |
| `survey` 0.05 | 4d300bdd | 8,241; 7,530; 7,239 | 55.39; 89.09 | 8.18 | 28.4 | |
| | 06868672 | 3,379; 3,461; 3,414 | 56.60; 91.16 | 7.45 | 17.5 | 2.1 + 0.83 |

| Ratio of the CPU times | Medians | Pairs | Floor | Goal |
|---|---|---|---|---|
| `highlands` | 0.45 | 0.46; 0.45; 0.502 | 0.5: met, but not in the third pair | 0.25: **missed** |
| `survey` | 0.45 | 0.41; 0.46; 0.47 | 0.4: **missed** | 0.2: **missed** |

Earlier commits had 0.38 and 0.41 for `survey`. The concurrent replays above explain only 1% of the rise; the rest is not explained. Runs of one commit on these hosts differ by up to 31%.

The two benchmarks of `scripts/run-benchmark` ran at the same time, the phone's with `-XX:TieredStopAtLevel=1` and 400 contacts. Their sources compile against 0.4.0 unchanged, and its office had the heap options of its own daemon.

| | 4d300bdd | 06868672 | Floor |
|---|---|---|---|
| Phone: a repeated encounter, ms | 221; 215; 211 | 89; 88; 91 | 100: met. The goal of 40 is **missed** |
| Phone: allocated by opening, MB | 304 | 39 | 60: met |
| Phone: the longest call afterwards, ms | 543; 570; 633 | 225; 222; 203 | 200: **missed** |
| Office: encounters 41 to 100, ms | 19.4; 19.4; 19.3 | 18.7; 19.0; 20.1 | 20: met, but not in the third run |
| Office: encounters 2 to 40, ms | 20.8; 20.7; 21.2 | 21.9; 22.4; 24.2 | |
| Office: the first encounter, ms | 234; 228; 188 | 681; 598; 593 | |
| Office: opening and the first maintenance, s | 3.7; 3.6; 3.7 | 5.1; 5.3; 5.6 | 5: **missed** |
| Office: peak resident memory, MiB | 883; 857; 1,033 | 336; 334; 345 | 300: **missed** |

**On this benchmark, 0.4.0's office has equally fast encounters, and starts faster.** Its first maintenance of the phone is also shorter, at 153 to 161 ms.
The phone's repeated encounter took 93 to 100 ms before these steps, so the earlier misses had 4,000 contacts or a busy machine.

## What stands in the way

| Miss | Cause | Measurement |
|---|---|---|
| `survey`'s CPU | The profile is flat, and its largest parts follow the copies held and offered, which routing decides | `survey` 0.02 at 06868672, of the nodes' time: selection 13%, ciphers 9%, creating offers 8%, the salted pass 6%, matching offers 5%, X25519 5%, reading the simulated disk 4%. The floor needs 12% less |
| 2.7 MB a phone at the design size | The indexes take 1.44 MB, at 21 bytes a copy, and half of the references are to garbage | The disks of both maps are a quarter smaller than at 6b295595. That would turn 1.7 + 1.3 into 1.7 + 1.0, which was an extrapolation: the [full-size run](where-the-time-goes.md#the-release) had 1.73 + 1.06, and **misses the floor** |
| The design-size week on one machine | Its CPU time did not fall | Not run. At c144b63e, 41 core-hours were 78 minutes on 32 cores, against a floor of 75 |
| The phone's longest call | The first maintenance prepares all channels in one call, in code that has not run before. The copies hardly matter | 62 samples of that call: ranking addresses 47%, the deferred reconciliation 27%, the channels' due tasks 15% |
| The phone's goal of 40 ms | One salted pass over 532,000 copies, in the JDK's AES without its instructions | AES is 49% of the benchmark's encounters, and the pass's table 8%. With a native AES, as on Android, a repeated one took [36 to 39 ms](offer-matching.md) |
| The office's start | It reconciles every channel, and [derives 2.7 million addresses](office-cost.md#what-remains) | The first maintenance takes 3.9 to 4.4 s, and allocates 1.7 GB |
| The office's memory | Each idle channel stays in the heap, as about 50 objects | The live heap is 174 to 186 MB, and the collector keeps 20 to 40% free |
