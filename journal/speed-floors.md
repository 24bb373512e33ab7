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
