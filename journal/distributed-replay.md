# Distributing the replay

## Goal and result

The goals were 60% parallel efficiency on 100 one-core machines, and the week in 3 minutes on 1,000.
Both are missed. A first design, with a fixed placement, took 890 s on 100 machines (24%), and 336 s on ten
8-core machines (78%). The second,
below, takes 713 s (27%, with nodes that have changed since). The same result on any number of machines, and
through destroyed and partitioned ones, is met. `docs/distributed-replay.md` of commit 5b57290 has the tables.
`replay-small-workers.md` continues with the much larger stores of `highlands`.

## Choices that both designs share

**A node moves only at a restart that the trace decides.** A restart loses what the node keeps in memory,
so one that depended on the placement would change the result. Copying a live `Node` by reflection would
avoid that, and break with the next lambda or shared constant in the core.

**Roll everything back.** Recovering only the lost worker would need a log of every turn that its
peers sent it. With a global rollback the only state is the nodes' snapshots, named by run, period and
node. The coordinator then stores nothing, and the next attempt may use any number of workers.

**Replicate to a peer,** not to the coordinator, which would receive tens of gigabytes per checkpoint.

## Costs on a one-core machine

| What | Cost |
|---|---|
| A local encounter from the fourth day on | 1.4 ms and 25 turns; with a box 4 ms and 56 turns |
| A packet of up to 20 KB, sent and received (12 machines) | 0.17 to 0.54 ms of CPU, 0.29 on average |
| A round trip between idle machines | 1.0 to 2.2 ms |
| 1 MB, sent and received | 5 to 15 ms of CPU |
| A phone's disk, and its restart | 1 MB and 3 ms |
| The C2 compiler | 35 s |
| The first day of one area on 12 machines | 107 to 161 s; one of them took 161 s, then 116 s with another collector |

So an unbatched encounter across machines costs 7 ms, and moving a phone about 12 ms. The ideal run is
about 200 s, and 60% leaves 130 s for everything else.

## The model

A discrete-event model ran the real trace without nodes: the costs above, one queue per core, and machine
speeds that are constant and log-normal (sigma 0.13). For the first design it gave 601 s with the measured
cost of a packet, and 743 s with 0.5 ms, against the real 890 s. The first design used one connection per
direction, so acknowledgments were packets too; that may explain the higher cost. The model never
reproduced the real figure, and proved too optimistic below as well.

| Design, scale 1 on 100 workers (ideal: 209 s) | Time | Mean busy | Across machines | Packets per worker |
|---|---|---|---|---|
| First design | 601 s | 396 s | 13.8% | 342,000 |
| A cheaper JIT compiler, and remote turns first | 491 s | 323 s | 13.8% | 307,000 |
| Also shares by known speeds, placed daily | 371 s | 311 s | 12.3% | 281,000 |
| Also moving a phone for a stay of 8 encounters | 343 s | 292 s | 8.5% | 179,000 |
| Or for a stay of 3 | 326 s | 285 s | 4.6% | 84,000 |

At scale 0.2, batching all turns for 8 ms was worse than not batching (499 s against 366 s), because a box's
encounters run one after the other. Batching only those between phones gave 344 s. With slower round trips
and a packet at 0.44 ms, every design lay between 52% and 62%, although the planner knew each machine's
speed and no speed ever changed. So the floor had no margin even in the model.

## What was built, and what each part gained

The test runs were scale 0.2 on 20 one-core machines, stopped after four to six days. Each ran once, the
machines' speeds changed between them, and so did the nodes' settings. Differences below about 15% are noise.
The ideal for a late day is 39 s.

| Run | Time for a day, from the third on | Mean busy |
|---|---|---|
| Daily placement, one thread, one connection, batches, JIT options | 67, 87, 90 s | 46, 57, 59 s |
| The same with the worker in the idle scheduling class | 79 s | 53 s |
| Dependencies of remote work first | 70, 94 s | 46, 59 s |
| Restarts on travel | 68, 89 s | 48, 60 s |
| Both | 85, 88 s | 47, 59 s |
| Both, and travel work balanced by itself | 65, 107, 87, 91 s | 43, 55, 62, 60 s |
| The same with cheaper cuts inside a village | 70, 87 s | 48, 59 s |

None of these variants is measurably better than the first. Its five changes were not timed separately on
real machines, except the JIT options.

- **JIT options.** `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` cut C2's time from 34 s to 16 s, and the
  CPU time of two days of one area from 204 s to 196 s. Turning off uncommon traps too (12 s) or tiered
  compilation (16 s) gave 199 s and 201 s.
- **Partitioning.** Label propagation finds teams and villages, and annealing moves and swaps them. In the
  model it cut the encounters across machines from 12.7% to about 10.5%. With a cut encounter priced at its
  unbatched cost, the largest town could not be split, since the first team to leave adds more than it
  removes. Pricing cuts inside a village lower took the highest load from 1.57 to 1.43 times the ideal.
- **Travel work as a second constraint.** Without it, the partitioner put an area's travellers on one worker,
  whose whole load then fell into the same hours. The highest such load fell from 0.73 to 0.60 of an ideal day.
- **Restarts on travel.** They cut the encounters across machines from 13% to 3.3%, for 280,000 moves. At full size
  the run took 772 s against 713 s. They cost about 8% of CPU in one process, and 1.0 point of delivery at full size (93.95% against 94.91%), so
  they are off by default. That loss suggests that the daily restart costs some delivery too; it was not measured.
- **The batch delay** of 10 ms was first the same for all workers. Ten 8-core machines then took 479 s and were busy
  for 75% of the attempt. With the delay divided by the threads, eight of them took as long, and were busy for 91%.

## Why the floor is out of reach on these machines

1. **The busy time alone uses up the margin.** At full size a worker is busy for 383 s, or 356 s with
   restarts on travel, and 60% allows 323 s. On 20 sampled workers of the run with those restarts, the node thread
   took about 245 s, the JIT compiler 20 s, garbage collection 8 s, and system calls, the tunnel and interrupts 75 s.
   The hypervisor withheld another 30 s.
2. **The rest of the time is waiting.** Polls of each worker's busy time show the same cycle every day.
   Residents at their work sites depend on nobody, so that work is soon used up. Then only the travellers'
   encounters remain, and one to five of 20 workers are saturated: those with a town, or on a slow machine. The
   evening cannot start before the travellers are home, and long-haul drivers pass each delay on to the next area.
3. **Speeds change faster than a daily placement can follow.** One machine ran at 0.4 of the mean for minutes,
   and cost 20 workers about 30 s on the first day alone. With 100 machines some machine nearly always does.

With the full-size cost of an encounter as the reference, the busy time would allow about 66%, and the second and
third reasons remain. Removing them needs work stealing within seconds, and so a move that does not restart the node.

## What did not help

- **Guessing that checkpoints were the bottleneck.** In the first design a day took about 120 s without them too.
- **Shorter periods,** for faster rebalancing. The first two days took 122 s with daily periods and restarts on travel,
  116 and 125 s with periods of 6 and 4 hours, and 138 and 136 s with 4 and 2 hours without restarts on travel.
- **A benchmark at the start,** to know the speeds on the first day. The machine that had just run at 0.4 to 0.55 of
  the mean scored average on 0.4 s of compression.
- **Sending only a phone's new bytes.** Between two stays of 8 encounters, over half of its disk is new.

## Not built

- Turns of 32 frames would cut a box's turns from 43 to 25, but change the link model (`replay-engine.md`).
- Measured costs per village. An encounter in a town costs 1.3 to 1.7 times one in a village, which the
  estimator takes for a slow machine.
- Sending only the envelopes that the target worker lacks. They are 72% of a snapshot.
