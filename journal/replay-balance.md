# Why workers were 62% busy

Release 0.4.0 replayed `highlands` at full size on twenty 8-core workers in 2,363 s, with the threads busy for 62% of it. Nothing said what they waited for.

## Wrong guesses

I expected the chain of dependent encounters, as in [replay-critical-path.md](replay-critical-path.md), and then the latency of encounters between workers.
`harnesses/scheduling_model.cpp` runs the real trace (19.1 million encounters) on the real placement, without nodes. An encounter costs 11 ms on average, more on later
days and for phones that meet strangers. The workers' speeds are log-normal, with sigma 0.13, and the placement does not know them.

| Variant | Time, s | Busy |
|---|---|---|
| Total work over 160 cores | 1,315 | |
| The longest chain; with 60 ms for each encounter between workers | 115; 228 | |
| The scheduler as it is | 1,882 | 72% |
| Longest remaining chain first | 1,882 | 72% |
| 20 ms instead of 60 | 1,882 | 72% |
| Equal speeds | 1,478 | 89% |

In every row the time equals the busiest worker's work. With BLE alone the chain is a tenth of the run, so neither priorities nor latency matter.
For `highlands` 0.05 on 32 threads in one process, the model gives a chain of 21 s in 88 s, and 100% busy with the oldest task first.

## The cause

Four days on the real cluster, at c347a28d, agreed. The workers were 95% busy up to then, but finished day 3 between 441 and 850 s. The waiting comes at the end,
when the early ones have nothing left. An encounter cost 11.6 to 19.5 ms, by worker, while the hypervisors withheld only 1 to 2% on most.

- The planner priced all encounters alike, and took the difference for the machine's speed. It then gave half of all weight to the stores' sizes.
- It balanced each day by itself, so a worker that was behind stayed behind.
- Checkpoints took 4.4% of the threads' time, and threads waited another 3.9% for the four snapshots that could be in flight.

## Changes

| Change | Effect by itself |
|---|---|
| Price each node by its measured CPU time, and drop the estimate of speeds | In a test of the planner on the full trace, with costs that differ by district (0.7 to 1.3) and machine (1 to 1.3), the busiest worker has 1.30, 1.05, 1.02 and 1.03 times the mean on days 1 to 4. It moves 3,016, 834 and 716 nodes, and 0.8 to 1.7% of the edges' weight is cut |
| Start each worker's load with its backlog | Not measured by itself |
| Stores as a second constraint, which binds only near 1.4 times a fair share | Not measured by itself. Without equal sizes as a default, a small scenario went wholly to one worker |
| Replicate a checkpoint from the disk, in the background | No node waits for a checkpoint |
| Write references instead of expanding and hashing each envelope | `highlands` 0.02: 20 s of CPU for the checkpoint of day 3 before, 3.1 s for the larger one of day 4 after |

Together, at e2436501, 16 workers were 95% busy, and waited for each other for 1% ([where-the-time-goes.md](where-the-time-goes.md)).

**A mistake in that commit:** saving a node was no longer an urgent task. Villages that met nobody on another worker then ran only when their worker was idle, so day 2's checkpoint was complete at 982 s
instead of about 310, four were open at once, and two filled a disk and were skipped. Saves are urgent again. The 95% may owe a little to that freedom.

## The report

At full size the report took 99 s on one thread, after a run of 1,432 s. Where each phone was, and the flooding bound, each read the whole trace, and depend on nothing else.
They now run beside the replay (`ScenarioAnalysis`). In a profile of the report alone on the full trace they were 80 of its 92 points, so about 15 s should remain.

## A full disk

At full size a checkpoint took 5.5 MB a phone, twice with the replica. The fourth filled the 32 GB disks, and the next attempt ran into the same error.
A failed write now discards that period's files, and the run keeps the checkpoint before it. [replay-memory.md](replay-memory.md) has the smaller format.

## Depth-first scheduling gains nothing now

Within each 32,768 tasks, the one that became ready last ran first. Eleven hours of day 5 of `highlands` 0.02, on one thread, concurrently: 92.3 s in encounters against 93.7,
and 9.9 s of garbage collection against 12.6. The process's CPU time was 200 s against 199. It had cost 15% across machines before, so it stays out.

## The placement oscillated

Release 0.5.0's week at full size had workers waiting for each other 20% of the time, and a slow last tenth. Their totals were equal, but their days were not: one computed 1,842, 1,574, 2,947 and 79 s on days 4 to 7, around a mean of 1,800.
The run moved 72,379 nodes, and a day's last move ended about 100 s after the day, or 300 s after day 6. So a worker sends only about ten snapshots a second, and a moving node's peers wait for it. They then seem to be behind, and the next plan moves still more.

`harnesses/PlannerModel.java` runs the real `Placement` and `LoadEstimator` in a closed loop with a model of the workers, on the trace of `highlands` 1 (seed 7).

**Wrong guesses.** With free moves, and with errors from the restarts' cost, the model stayed 99% busy. It oscillated only with two more facts: moves queue at their sender, and an encounter costs 2.9, 3.9, 8.2 or 9.5 ms if its two phones last met within 1, 6 or 24 h, or earlier (real nodes, scale 0.02).
A node's measured rate therefore depends on the hours that its worker has reached. The time of a move was not measured; 200 ms for a store of the model's unit size gives the release's pattern.

| 12 workers of 8 threads, whose speeds differ by 8% | Time, s | Busy | Moves |
|---|---|---|---|
| As it was | 2,475 | 56% | 48,252 |
| Half of the backlog counts | 1,387 | 99% | 20,032 |
| A move costs four times as much | 1,746 | 79% | 22,407 |
| Half of the backlog, and three times the cost (chosen) | 1,377 | 99% | 10,233 |
| Half of the backlog, and ten times the cost | 1,400 | 98% | 4,831 |
| Half of the backlog, and rates averaged over earlier days | 1,398 | 98% | 15,940 |

Without any backlog, an earlier version of the model was 92% busy, against 99.5%. On other seeds and conditions, before and after:

| | Time, s | Busy | Moves |
|---|---|---|---|
| Speeds differ by 15%, and a move takes 100 ms | 1,706; 1,538 | 91%; 99% | 58,807; 11,341 |
| By 20%, and 20 ms | 1,701; 1,622 | 92%; 94% | 77,392; 31,419 |
| No checkpoints | 2,056; 1,516 | 74%; 99% | 42,637; 8,240 |
| 20 workers | 2,543; 978 | 37%; 95% | 65,491; 17,411 |

**These figures are the model's,** whose predictions have been too high before ([replay-hub.md](replay-hub.md)). It has no gateways. The placement never affects a replay's result.
