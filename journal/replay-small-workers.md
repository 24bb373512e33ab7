# Large stores on one-core workers

At c1cafcf, `highlands` 0.1 took 2,649 s on 16 one-core workers, with checkpoints and one failure, and 568 s on two 8-core workers.
The small workers were busy for 27% of the time. With `--hardware android` a phone may also hold 128 MB, and a worker of 4 GiB hosts 400 phones.

Every figure is one run of seed 2 unless stated, on virtual machines whose speeds differ by up to a factor of 2.

## Batched visits, shared envelopes, priced visits

A relay's visits of four minutes now run at once (7a94e04), a checkpoint has each envelope once (0f8493a), and the placement prices the two sides of a
visit (9a40bf9, a14871c). They were timed only together, and with a changed encounter protocol, at a14871c:

| `highlands` 0.1 | Time | Busy | Encounters across machines |
|---|---|---|---|
| Two 8-core workers, no checkpoints | 781 s | 93% | 0.6% |
| 16 one-core workers, checkpoints, no failure | 1,849 s | 50% | 8.3% |

Both gave the same `deliveries.csv`. Part of the better ratio is a slower denominator.

## Memory

On the third day of `highlands` 1 with `--hardware android`, a typical one of 100 workers had 0.55 GB of live heap, and had spilled 0.2 GB beyond its 0.7 GB for disks.
One had 1.5 GB and 1.4 GB. The likely cause is that travellers have the largest stores and meet each other, so a placement by encounters puts them together.

- The heap of a small worker was 40% of the memory, with about 1.1 GB for old objects. It now grows from 25% to 62%, with a young generation of 240 MB. A full collection takes about 0.3 s.
- The placement now fetches the size of each node's files, gives the stores as much weight as the encounters, and prices a move by that size.

## Two designs on the same ten one-core machines

`highlands` 0.1 with `--hardware android`; seconds until each checkpoint was complete.

| Design | Day 1 | Day 2 | Day 3 | Day 4 |
|---|---|---|---|---|
| a14871c: the oldest task that another worker waits for runs first | 112 | 304 | 572 | 981 |
| Within each 2,048 tasks, the one that became ready last runs first | 130 | 345 | 656 | |
| d6e8626a: weights for stores, and the growing heap | 110 | 288 | 604 | 987 |

About half of a worker's profile is lookups and scans in the nodes' indexes, so the second design keeps a node in the processor's cache for several encounters.
In one process (three days of scale 0.02, groups of 32,768) it cut an encounter's CPU time from 2.67 to 2.45 ms. Across machines it was 15% slower, since it delays what others wait for.
It was a change of `TaskScheduler.comparePriority` alone, and was never committed.

Weights for stores gain no time at this scale. They stay to bound a worker's memory, which was not measured again at scale 1.
With them the whole week took 2,092 s, and the workers were busy for 75% of it.

## Not measured

`highlands` 1 on 100 one-core workers completed its third checkpoint after 983 s, before the weights for stores, and was then stopped.
That is 1.7 times as long as scale 0.1 took on ten workers. The 16 workers were not timed with a failure.
