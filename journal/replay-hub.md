# The hub in a distributed replay

**Problem.** With 20 gateways, 14 workers were 61% busy against 93% without, and the longest chain of CPU time was 1,254 s against 197 s ([where-the-time-goes.md](where-the-time-goes.md)).

## The cause

The gateways dialed in turn, one every 30 s, and a node's encounters run one after the other. So the week's 20,160 connections were one chain, and nearly each crossed two workers, which took 132 ms in the median: 2,660 s, of a run of 2,793.

`harnesses/scheduling_model.cpp` confirms that on the trace of `highlands` 1 (seed 2) and its real placement, for 14 workers of 8 threads. It assumes 8.5 ms for an encounter, twice that at a gateway, 50 ms for a connection,
and 60 ms of latency between workers. `balanced=1 sigma=0.05` stands in for the placement by measured times. None of these was fitted.

| Connections to the hub | Longest chain, s | Time, s | Busy |
|---|---|---|---|
| None: the bound | 1,144 | 1,621 | 92% |
| In turn, as they were (measured: 2,793 s and 61%) | 2,565 | 2,654 | 56% |
| The same without latency | 1,746 | 1,920 | 78% |
| All at once, as a batch | 1,513 | 1,760 | 85% |
| The same without latency | 1,280 | 1,693 | 88% |

## The change

All gateways dial at the same time, and the hub is frozen meanwhile, as a relay is for a batch of visits: it sends what it had before, and queues what arrives afterwards, by sender. So a connection depends only on those of 10 minutes earlier.

This makes the simulated network slower, never faster: a copy waits 5 minutes on average for its gateway's dial, and then 10 for the exit's, where it waited 5 and 5. The bytes, the links and their durations are the same.
A hub for each gateway, or longer cycles, were not built: the first is not what runs, and the second costs delivery.

The placement now also prices a gateway's visits as a relay's, and sends their turns at once. Before, 7% of them crossed two workers.

## Real nodes

One day of `highlands` 0.05 with 14 gateways gives the same `deliveries.csv` on 3 threads and on 3 workers. Delivery within 10 h went from 64.4% to 64.2%, and a gateway's bytes rose by 3%.
That size cannot show the gain: its chain is 7 s of 590 s of CPU, before and after. Its workers were 86% busy before and 81% after, in single runs on an overloaded machine, and 89% without uplinks. **The 85% above is the model's, and was too high:** at full size the workers were [77% busy](where-the-time-goes.md#the-release), and the longest chain was 1,480 s.

## What remains

A gateway's visitors, up to 14,600 a week, still run one after the other, since each changes its weights. That is most of the chain of the first row. [gateway-visit.md](gateway-visit.md) shortens each visit.
