# Where the time goes at full size

## Question

One machine cannot hold the design-size week, and small maps hide both the loss between districts and the waiting of workers.
So, on 20 workers of 8 cores: how far is the week from the least time that those machines need, do they compute or wait, and for what?
The same run gives the delivery on the map that the routing model is tuned on.

A second question needs 25 more such machines: which values of the routing model's 65 constants deliver most at today's airtime, over 25 full-size maps of four profiles?
A model run takes a minute and has a noise of 0.2 points, so a few cores cannot resolve that.

After the smaller indexes, offers and stores, three more: does the week now need less than one machine's 128 GB, and do real nodes still deliver as much within the airtime?
Do 100,000 new seeds of the fault simulator break a promise? And how fast do a release and an alarm spread on two districts? One shared machine would need four hours for these.

## Method

`highlands` at scale 1, generator seed 1, `--hardware android`: 19.1 million encounters in seven days. Each column is **one run**, on rented AMD EPYC machines of 8 cores and 32 GB,
whose speeds differ by up to a factor of 2. The two runs had different machines, so their ratio is no benchmark.

- c347a28d had no such report. A temporary probe sampled each thread's state every 10 ms and counted finished encounters by day, beside `/proc/stat`.
  Its run failed on day 4, because two checkpoints of 22 GB did not fit a disk of 32 GB. It resumed from day 3 without checkpoints; its times are joined at 872 s, and include 52 s of restoring.
- e2436501 has the `timing` of `report.json`. Its "day" ends with that day's checkpoint, which is copied in the background and so lags.

**The limit** counts what the protocol forces in a mean encounter of this week, at unit costs that were measured for 0.4.0 on a Xeon (2.4 ns is from [offer-matching.md](offer-matching.md)):

| Work, both sides | Count and unit cost | ms |
|---|---|---|
| Seal and open frames | 2 x (163 x 0.76 us + 99 kB x 0.75 ns) | 0.40 |
| One salted pass over each store, which P4 forces | about 2 x 70,000 x 2.4 ns | 0.34 |
| Read and store envelopes | 2 x 474 x 2 cache misses x 137 ns | 0.26 |
| X25519 | 4 x 37 us | 0.15 |
| Offer entries | 3,500 x 38 ns | 0.13 |
| Channel keys | 47 x 0.9 us | 0.04 |
| | | **1.3** |

That is 25,000 core-seconds. The store size is estimated from the heap, and the other counts are the report's. The longest chain of dependent encounters took 215 s at e2436501's cost, so it would not bind at the limit.

## The table

| | c347a28d, 20 workers | e2436501, 16 workers |
|---|---|---|
| Wall time, without the report | about 3,490 s | 1,432 s |
| The limit on those cores | 156 s (22 times) | 194 s (7.4 times) |
| CPU for an encounter | about 24 ms | 8.6 ms |
| **Half, 90% and all workers had finished, s** | | |
| Day 1 | 72, 85, 93 | 148, 309, 318 |
| Day 2 | 229, 284, 319 | 311, 808, 982 |
| Day 3 | 587, 762, 850 | 515, 1,017, 1,230 |
| Day 4 | 1,557, 1,952, 2,102 | 797, 1,043, 1,346 |
| Day 5 | 2,131, 2,434, 2,750 | 1,019, 1,306, 1,346 |
| Day 6 | 2,737, 2,845, 2,967 | 1,263, 1,308, 1,347 |
| Day 7 | 3,317, 3,360, 3,383 | 1,395, 1,406, 1,425 |
| The long tail, from 90% to the last | 23 s | 18 s |
| The report, on the coordinator alone | 97 s | 99 s |
| **Share of the threads' time** | days 4 to 7, up to the 90% | the whole run |
| Computing encounters | 79% | 75% |
| Computing the rest: sends, restarts, moves, checkpoints | 3.5% | 8.4% |
| Garbage collection | 2.0%, within the above | 4.5% |
| Sending; writing to disk | under 2% (263 GB); no I/O wait | 0.9%; 0.9% |
| Waiting for another worker's turn or node | 14% | 1.0% |
| Waiting for the coordinator's events | 3.3% | 0.0% |
| **One encounter: median, 99th percentile** | 12 ms, 207 ms (days 4 to 7) | 3.5 ms, 55 ms |
| One across two workers, waiting included (1% of all) | | 197 ms, 1,400 ms |

The rest of e2436501's time is the JIT compiler (1.7%), set-up (1.5%), and time in tasks that was not CPU time.

**Why the last were last.** More work, and no fault. At c347a28d a worker's mean encounter took 20 to 52 ms, by how many travellers and towns it had; steal time was under 3% everywhere.
The placement priced all encounters alike, so the last worker ended day 4 545 s after the median one, and the others then waited for its travellers. Workers overlap days, which is why the final tail is short.

## What it decided

- **The machines were busy, so each got less to do.** We had expected waiting, from 0.4.0's busy share of 62%. In the first four days they were 95% busy.
- **The cost is in large stores, which small maps lack.** On day 4, 57% of a slow worker's CPU hashed the store once for each offer. One salt for each round removed most of that ([offer-matching.md](offer-matching.md)).
- **The waiting came from imbalance.** Placing nodes by their measured CPU time left 1%.
- A guess that was wrong: that 0.5.0's new layer made c347a28d slower than 0.4.0's published 11.8 ms. Its counts of frames, offer bytes and stored envelopes are within 7% of 0.4.0's.
  Slower machines are the likely cause, but 0.4.0 was not run on these.

## After the fitted routing, and with gateways

One run each at 31109351, on 14 workers without checkpoints; the limit on them is 222 s. The second has real texts, 130 couriers and 20 gateways.

| | The same inputs | With gateways |
|---|---|---|
| Wall time; its multiple of the limit | 1,579 s; 7.1 | 2,793 s; 12.6 |
| CPU for an encounter: mean, median, 99th percentile | 7.9, 3.2, 53 ms | 9.3, 3.5, 73 ms |
| Half, 90% and all workers had finished day 4, s | 822, 1,073, 1,079 | 1,311, 1,311, 1,311 |
| The same for day 7 | 1,557, 1,569, 1,569 | 2,787, 2,787, 2,787 |
| Busy, with garbage collection and sending | 93% | 61% |
| Waiting for other workers | 5.6% | 39% |
| The longest chain of dependent tasks | 197 s | 1,254 s |

**With gateways the workers wait, so their coordination must change.** All of them finish each day within seconds of each other, and the longest chain is six times longer.
The likely cause is the one simulated hub: every gateway dials it every 10 minutes, which joins all districts that often. [replay-hub.md](replay-hub.md) confirms that in a model, and has the change. The gateways' own code took about 1% of the CPU, or less, on most workers.

## After the smaller indexes

One run at c144b63e, with the same inputs, on 12 workers without checkpoints. The limit on them is 260 s.

| | |
|---|---|
| Wall time; its multiple of the limit | 1,772 s; 6.8 |
| CPU for an encounter: mean, median, 99th percentile | 7.8, 3.3, 53 ms |
| Half, 90% and all workers had finished day 1, s | 192, 206, 386 |
| Day 2; day 3 | 374, 589, 972; 589, 878, 1,327 |
| Day 4; day 5 | 899, 1,143, 1,458; 1,209, 1,458, 1,568 |
| Day 6; day 7 | 1,491, 1,548, 1,569; 1,684, 1,752, 1,760 |
| The long tail, from 90% to the last | 7 s |
| Computing encounters; sends, restarts and moves | 79%; 5.8% |
| Garbage collection; compiling; sending; disk | 3.4%; 1.4%; 0.8%; 0 |
| Waiting for other workers; for the end of the run | 1.7%; 4.1% |
| Heap and simulated disk | 70 and 53 GB: 3.1 MB a phone, from 4.6 |

The shares are of the whole run. The two last workers had more work: they never waited, and the first ones ended 102 s before them. A day's late finish is probably a node that was idle until then; no worker waited long for it.

**Memory fell by a third, and CPU did not fall.** The machines are still busy, and the profile of a worker on day 4 is still flat: ranking 12%, the salted pass 11%, the daily reload 11%, reading the simulated disk 10%, frames' ciphers 4%.
The live heap was 61 GB on day 4, of which index pages are about 70%. So one machine of 128 GB should hold the week if it spills about 30 GB of disk. That was not run, and its 41 core-hours are 78 minutes on 32 cores.

## A message's time

The same runs, for the job that the replay stands for. At c347a28d the median message took 24.6 h, and more than a tenth never arrived, so the slowest 1% is infinite.
Flooding without limits delivers 97.1% within 72 h. Of the 16.2% that were lost, 10.6 points were still in transit, and 5.6 had reached their zone and were not fetched; at e2436501, 8.2 and 5.0.
Nothing was refused or evicted. [value-function.md](value-function.md) continues from there.

## What stands in the way

At e2436501, 7.4 times the limit, the profile of a worker on day 4 is flat: ranking candidates 17%, the salted pass 12%, the daily reload 12%, reading the simulated disk 8%, frames' ciphers 4%.
The workers held 102 GB of heap and 83 GB of simulated disk, which is 4.6 MB a phone, so one machine of 128 GB must still spill.

## Questions for the release

One machine holds none of these, or would need a day for them:

1. Beyond the design: do 100,000 phones, with one worker lost, or three times the messages on four districts, cost more than their share, or deliver much less?
2. What do the final code and 0.4.0 deliver on a map that tuned nothing (generator seed 77), with and without texts, couriers and gateways, and on `harvest` and `monsoon`?
3. Do 100,000 new simulator seeds, or real power losses and a partition on separate machines, break a promise? What do the attacks learn on the final code?

## The release

One run each. The first three have generator seed 77, and ran at the same time on machines of which some lacked AVX-512 or had steal time; their times do not compare with the tables above.
The limit is 1.3 ms for each encounter, as counted under [Method](#method), on that run's cores. It was not recounted for texts and gateways.

| | The same inputs | Texts, 130 couriers and 20 gateways | `harvest` with texts | 100,000 phones, one worker lost |
|---|---|---|---|---|
| Commit; workers of 8 cores | 06868672; 12 | 06868672; 12 | 06868672; 16 | 26906dd0; 26, then 25 |
| Wall time; the limit, s | 2,309; 259 (8.9 times) | 3,482; 261 (13 times) | 2,449; 193 (13 times) | 2,767; 299 (9.3 times) |
| CPU for an encounter: mean, median, 99th percentile, ms | 9.2, 3.8, 62 | 12.6, 4.4, 92 | 12.4, 5.0, 85 | 8.0, 3.9, 57 |
| **Half, 90% and all workers had finished, s** | | | | |
| Set-up | 71, 182, 384 | 81, 94, 265 | 64, 195, 427 | 1,020, 1,077, 1,093 (the resume) |
| Day 1 | 154, 200, 384 | 187, 250, 286 | 173, 201, 427 | |
| Day 2 | 330, 394, 432 | 571, 572, 572 | 405, 1,146, 1,371 | |
| Day 3 | 779, 1,239, 1,307 | 1,038, 1,561, 1,595 | 662, 1,393, 1,515 | |
| Day 4 | 1,268, 1,597, 1,663 | 1,565, 1,619, 1,648 | 1,151, 1,516, 1,782 | 1,525, 1,622, 1,879 |
| Day 5 | 1,601, 1,688, 2,048 | 2,401, 2,422, 2,524 | 1,472, 1,941, 1,945 | 1,949, 2,049, 2,300 |
| Day 6 | 1,961, 2,013, 2,050 | 3,003, 3,169, 3,182 | 1,748, 1,955, 1,960 | 2,342, 2,507, 2,559 |
| Day 7 | 2,213, 2,260, 2,301 | 3,473, 3,473, 3,474 | 2,424, 2,432, 2,438 | 2,596, 2,637, 2,739 |
| The long tail, from 90% to the last, s | 41 | 1 | 6 | 102 |
| **Share of the threads' time**, of the whole run | | | | of the second attempt |
| Busy | 86% | 77% | 81% | 80% |
| Computing encounters; the rest | 70%; 5.6% | 65%; 4.8% | 67%; 5.6% | 64%; 6.5% |
| Garbage collection; sending; disk | 3.1%; 0.8%; 0 | 2.4%; 0.6%; 0 | 2.7%; 0.8%; 0 | 2.9%; 0.8%; 0.7% |
| Waiting for other workers; for events; for the end | 11%; 0.1%; 3.4% | 23%; 0; 0.3% | 18%; 0; 1.3% | 3.9%; 5.5%; 9.3% |
| The longest chain of dependent tasks, s | 218 | 1,480 | 306 | 138 |
| Heap and simulated disk, MB a phone | 1.73 + 1.06 | 1.26 + 1.24 | 1.78 + 1.39 | 1.76 + 1.37 |

With texts, and with texts and couriers, the workers were 94% and 96% busy, and with `monsoon` 84%. Release 0.4.0 took 14.2 ms for an encounter of the first column's week, and 2,682 s on 16 other workers.
The heap is read after the latest collection, and so varies between runs.

**Why the last were last.** In the first column, every worker waited 139 to 343 s for others. Machines of unequal speed are the likely cause, since the placement corrects for them only once a day; that was not isolated.
With gateways, all workers waited about equally, 678 to 966 s, and ended together. The hub's batch did not shorten the longest chain as [its model](replay-hub.md) had predicted; a gateway's visitors still run one after the other.
With 100,000 phones one worker ended 81 s after the one before it. It had not run more encounters than the others, so its machine or its encounters were slower.

**Losing a worker cost about 350 s.** It was destroyed just after a checkpoint. Noticing took 30 s, and the coordinator then read and sliced the three earlier days twice, on one thread, for 196 s; restoring took 106 s.
That skip is now [three times faster](speed-floors.md) on a small map, and was not repeated at this size. One worker's disk of 32 GB could not hold the sixth checkpoint, which was skipped as designed.

**Nothing fell off a cliff.** At 2.5 times the size, an encounter's CPU time and a phone's memory are as at the design size. Three times the messages cost 2.6 times the CPU, 2.1 times the memory and 1.9 times the airtime,
and [9 points of delivery](../docs/measurements.md#beyond-the-design-size), which is as many as the model had expected 0.4.0 to lose. Nothing was evicted; 8.5% were in transit, and 7.6% not fetched.
Generating the scenario took 211 s at scale 2.5 and 46 s at scale 1, on different machines; its profile shows no superlinear loop.

**Three runs were abandoned** for lack of machine time: the week with `--gateway-uptime 0.25`, the one with a gateway in each district's largest village, and the one with a release and alarms.
The machines were slower than planned, and a run with gateways took half as long again. Starting nine full-size runs at once, without a margin, was the mistake.

**What stands in the way of twice the limit:** an encounter's own CPU time, which is 7 times the limit with a [flat profile](speed-floors.md#what-stands-in-the-way); and with gateways the chain of 1,480 s, which alone is 5.7 times the limit.

## Questions before the speed work of 0.6.0

One machine holds none of these weeks, and small maps have neither the large stores nor the losses between districts:

1. Where does the time of `survey` go at full size, and what is its own limit?
2. What does 0.5.0 deliver on `harvest` with random bytes, and at three times the load on four districts? The published rows had texts that are not public, or earlier routing, so they are no baseline.

And after it:

3. What do the changes gain on those three, and on `highlands`? They were tuned on small maps and in the model, where a false match or a large store hardly shows.
4. Is the longest chain with 20 gateways shorter than 0.5.0's on the same inputs? It passes through several districts' gateways, so no small map has it.
5. Does announcing a zone on arrival gain enough on `harvest` to justify what contacts learn from it? The model's gain is as large as its noise.

## After the speed work of 0.6.0

One run each, with generator seed 77 and random bytes. 840a6ed0 has the round's first fixes, and none of its speed work.
Some machines of the first column lacked AVX-512, and all others had it, so **the ratio of the first two columns is no benchmark**; [the alternating runs](../docs/measurements.md#processing-time) are.

**The limit** is recounted for each run, from its own frames, stores and offers, at the unit costs of [Method](#method). The store is 70% of the final heap at 21 bytes an entry, and an offer's entry is 3.5 bytes before and an estimated 2.7 after.
Less traffic lowers the limit too. For `survey` before and after, in ms: frames 0.51, 0.47; the pass over 94,000 and 69,000 entries 0.45, 0.33; envelopes 0.35, 0.30; offers 0.20, 0.15; X25519 and keys 0.19.

| | `survey`, 840a6ed0 | `survey`, 597f86b4 | `highlands`, 597f86b4 | 20 gateways, 840a6ed0 | 20 gateways, 597f86b4 |
|---|---|---|---|---|---|
| Workers of 8 cores | 16 | 16 | 12 | 12 | 12 |
| Wall time; the limit, s | 2,171; 244 (8.9 times) | 1,873; 206 (9.1) | 1,383; 219 (6.3) | 2,929; 254 (11.5) | 1,799; 228 (7.9) |
| An encounter's limit; its mean, median and 99th percentile, ms | 1.70; 13.4, 5.6, 79 | 1.43; 8.8, 3.2, 57 | 1.10; 5.7, 2.2, 38 | 1.26; 9.2, 3.5, 64 | 1.14; 6.3, 2.4, 41 |
| **Half, 90% and all workers had finished, s** | | | | | |
| Set-up | 67, 78, 78 | 56, 123, 201 | 68, 162, 163 | 64, 73, 74 | 71, 140, 174 |
| Day 1 | 130, 373, 387 | 115, 137, 201 | 158, 709, 1,040 | 164, 190, 230 | 162, 176, 207 |
| Day 2 | 327, 731, 819 | 263, 532, 798 | 286, 1,061, 1,148 | 375, 525, 1,203 | 322, 403, 681 |
| Day 3 | 689, 819, 1,558 | 463, 863, 927 | 484, 1,098, 1,148 | 700, 757, 1,204 | 545, 832, 857 |
| Day 4 | 1,030, 1,559, 1,865 | 746, 868, 927 | 869, 1,099, 1,148 | 1,206, 1,216, 1,551 | 796, 864, 923 |
| Day 5 | 1,437, 1,749, 1,866 | 1,300, 1,321, 1,321 | 883, 1,099, 1,149 | 1,656, 1,657, 1,672 | 1,182, 1,211, 1,262 |
| Day 6 | 1,849, 2,057, 2,058 | 1,619, 1,763, 1,766 | 1,083, 1,103, 1,150 | 2,487, 2,494, 2,494 | 1,494, 1,554, 1,567 |
| Day 7 | 2,091, 2,124, 2,160 | 1,834, 1,848, 1,865 | 1,350, 1,352, 1,376 | 2,919, 2,920, 2,920 | 1,790, 1,790, 1,791 |
| The long tail, s | 37 | 17 | 24 | 0 | 0 |
| **Percent of the threads' time, up to the 90%** | | | | | |
| Computing encounters; the rest | 81; 5.8 | 60; 4.9 | 74; 6.3 | 57; 3.9 | 62; 5.1 |
| Garbage collection; sending; disk | 3.1; 0.8; 0 | 3.3; 0.9; 0 | 3.5; 0.9; 0 | 2.2; 0.7; 0 | 2.9; 0.8; 0 |
| Waiting for other workers; for the end | 2.3; 1.5 | 23; 0.6 | 8.6; 0 | 31; 0.1 | 23; 0 |
| The longest chain, s | 233 | 202 | 155 | 1,144 | 795 |
| Nodes moved between workers | 62,666 | 27,861 | 26,183 | 42,074 | 26,843 |
| Heap + simulated disk, MB a phone | 2.8 + 1.6 | 2.1 + 1.3 | 1.6 + 1.0 | 1.6 + 1.2 | 1.6 + 1.1 |

The shares are the report's totals, with the time after the 90% taken from the wait for the end. The remainder is the compiler, and time in tasks that was not CPU time.

**Why the last were last.** In the first column, more work: the last worker ran 1.7 million encounters against a mean of 1.15, and never waited.
In the second, every worker waited 258 to 510 s for others, mostly from day 5 on, so **a third less CPU time shortened the week by only 14%**. The cause was not isolated.
One machine took 201 s for the set-up, against a median of 56, and the [new placement](replay-balance.md) corrects a backlog only by half each day. `harvest` waited 7% with it, and 8% on 0.5.0.

**Before the work,** six workers' profiles of `survey` on day 4 had, of all samples: selection 17%, the salted table 17% (12 in the hash), answering offers 9%, the simulated disk 10%, loading nodes 5%, frames' ciphers 4%. That divided it into
[selection](selection.md), [offers](offer-encoding.md), [the copies' path](copy-path-cost.md), [vaccines](vaccines.md), [movers](movers.md) and [a gateway's visit](gateway-visit.md), which give each change's own figure.

### Against the floors

Percent within 72 h, and minutes of airtime. `highlands` is compared with its published run of 06868672, and the gateways with 840a6ed0, since [0.5.0 can hang with them](bugs/AD4.md).

| | 0.5.0 | 597f86b4 | Floor | Goal |
|---|---|---|---|---|
| `highlands` | 90.4 | 90.95 | No loss: met | +2.5: **missed** |
| `harvest` | 75.28 | 76.28 | +0.4: met | +4: **missed** |
| Airtime of the two | 9.88; 10.57 | 8.78; 9.59 (-11%; -9%) | -4%: met | -25%: **missed** |
| Three times the load, on four districts | 83.70 | 85.23 | +0.4: met | +4: **missed** |
| CPU time of four days of `survey` 0.1 | 1 | 0.69; the pairs 0.62, 0.73, 0.61 | 0.85: met | 0.4: **missed** |
| The week of `highlands`, over its limit | 7.4 to 8.9 | 6.3 | | 2: **missed** |
| The longest chain with 20 gateways, s | 1,144 | 795 (-30%) | -5%: met | -50%: **missed** |

`survey` rose from 84.96 to 86.01, and the week with gateways from 96.04 to 96.36. The worst village of `highlands`, with 27 phones, fell from 45 to 43; those of the other four runs rose by 0 to 3 points.
The earlier reports of `survey` and `harvest` were available during the work, but no constant was fitted to them.

**Arrivals stay.** Without them `harvest` delivers 75.95, with 9.51 minutes, so they gain 0.33 points for 0.8% of the airtime. That decision used this seed. The floor is met without them, and removing `MovementTracker.hasArrived` ends [their disclosure](../docs/threat-model.md).

**A wrong expectation.** Small maps and the model had predicted no gain on `highlands`, and even a loss of 0.2 from the hints. The likely reason is that saved bytes pay only in full encounters, which small maps lack. No full-size run isolates a change but the arrivals.

### What stands in the way now

| Goal | Obstacle | Measurement |
|---|---|---|
| Airtime | A vaccine travels no faster than the copies that it follows | Flooding every vaccine at no cost saves 6 to 8% in [the model](vaccines.md), where instant ones save 24% |
| | The rest has a length that hides something | Of `highlands`' bytes: relay blocks 11%, queries and indexes 6%, direct slots 5%; offers are 8%. Phones hold 85% of what a relay streams |
| Delivery | Full encounters between districts, and two trips in a row after a move | 10% more airtime [buys 0.1 to 0.2 points](movers.md), and ten times the rate 3.5 to 5.4. Still in transit: 5.5 of `highlands`' 9 lost points, and 16 of `harvest`'s 24 |
| CPU time | The profile is flat again, and follows the copies that routing moves: 356 stores an encounter | The pass takes 4 ns an address, ciphers and X25519 8 to 11%, selection 9%, the simulated disk 8 to 9%. [Fewer offers of often-held copies](patches/often-held-price.patch) save 6% of the airtime, but lose 0.15 points |
| The chain | A gateway's visitors run one after the other, and what remains of a visit is an ordinary encounter | The chain fell by 30%, as the mean encounter did |
