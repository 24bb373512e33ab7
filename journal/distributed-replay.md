# Distributing the replay

## Goal and result

The goals were 60% parallel efficiency on 100 one-core machines, and the week in 3 minutes on 1,000.
Both are missed: 24%, and 549 s on 999. The same result on any number of machines, and through
destroyed and partitioned ones, is met. `docs/distributed-replay.md` has the table.

## Choices

**Pass turns, do not move nodes.** A node's state is about 1 MB and an encounter about 15 KB. A node can
only move by restarting, and a restart that depends on the placement would change the result.

**Roll everything back.** Recovering only the lost worker would need a log of every turn that its
peers sent it. With a global rollback the only state is the nodes' snapshots, named by run, period and
node. The coordinator then stores nothing, and the next attempt may use any number of workers.

**Replicate to a peer,** not to the coordinator, which would receive tens of gigabytes per checkpoint.

**Place whole villages.** The first version cut a geometric order into equal runs, which split towns and
put a box at the end of its village. Counted on the second day of `valleys`, seed 1:

| Workers | Encounters across machines: runs | whole villages | Most such encounters of one node: runs | whole villages |
|---|---|---|---|---|
| 100 | 17.5% | 13.6% | 709 | 409 |
| 250 | 29.7% | 24.6% | 815 | 673 |
| 1,000 | 52.4% | 51.1% | 839 | 816 |

It gained less time than that suggests. On 100 machines the first 40% of the week took 382 s with runs
and checkpoints, and 365 s with whole villages and no checkpoints. The two changes were not timed
separately.

## Where the time goes

On 100 machines, over 30 s of the second day, a typical worker spent about 20% of its core on nodes, 5%
in its network thread, 18% in the tunnels and over 40% idle; two of the hundred were saturated. The C2
compiler took another 45-60 s per worker in the first three days, against an ideal run of 210 s.

At 40 nodes per worker the run is bound by latency alone. A town's box has up to 840 encounters a day,
one after the other, and each has about 35 turns. That is 200,000 one-way trips in a week, so the
measured 549 s is under 3 ms a trip. One area on 50 machines took 399 s, which predicted this to
within 40% on a twentieth of the machines.

## What did not help

- **Guessing that checkpoints were the bottleneck.** They were not: without them a day still took about
  120 s on 100 machines. Workers' disks were never saturated.
- **Running the node thread at idle priority,** so that packets preempt it: 83 s for a tenth of the
  week, against 77 s.

## Not built

- Turns of 32 frames would cut a box's turns from 43 to 25, but change the link model
  (`replay-engine.md`).
- Moving nodes from slow to fast workers at a checkpoint. The machines differ by up to a factor of 2.
- Incremental snapshots. Segments are append-only, so only new ones would need to be copied.
