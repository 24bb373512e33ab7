# The replay engine

## Problem

A week of `valleys` is 16 million encounters between 40,300 real nodes. It must run in minutes, give
the same bytes on any number of threads or machines, and survive the loss of a machine.

## Choices

**Order by dependency.** An event waits only for the previous event of each of its nodes. Among ready
events the oldest runs first, and 131,072 are held at once. One lock guards the graph: a profile
(`valleys` 0.05, `baseline`, 8 threads) gave the scheduler under 1% of the samples, so nothing finer
was built. The whole engine (disks, links, parsing, checks) had 6%.

**Overlaps as time division.** Running each of two overlapping encounters at half the rate for its
full length would push the node's clock further ahead with every overlap. Running each at the full
rate for its share keeps the clock within one slice of the trace on each link type. The two sides keep
their own clock offsets; a common one would spread the lag from node to node.

**Restart every node at a fixed period, in every mode.** The alternative, serializing a live `Node`,
would put simulator code into the core and break with every new field. With restarts a snapshot is the
disk, a clock and a boot count, from which the random stream is derived. Reopening once a day costs
2.6% of the CPU time, and exercises recovery 240,000 times in a full run. Its effect on delivery was
not measured by itself; `baseline` stays within 2 points of the abstract model, which has no restarts.

**Results live with the node.** Each node logs its sends and receptions, and the logs are joined at the
end. So a snapshot is self-contained, and the checker shares no state with the run.

**Disks as mapped chunks.** `ByteBuffer.allocateDirect` is capped by a JVM option, and a shared file
mapping writes every appended byte back to the disk. A private mapping has neither problem, and above
`--memory` the same code takes shared mappings. Disk operations are 3% of the samples.

**An exception in a node is a violation and a crash.** Aborting would lose a long run to the first rare
bug, and hide how often it happens.

## Turn length

A side yields the channel after 8 frames. Measured on the second day of `valleys` 0.05, seed 1, `zoned`:

| Frames per turn | Turns per radio encounter, two phones | With a box | Delivered |
|---|---|---|---|
| 8 | 23.7 | 42.6 | 73.95% |
| 32 | 20.1 | 25.4 | 74.10% |

Most turns are the protocol's own round trips, so long turns save little between phones. They would
shorten the critical path of a distributed run, but 32 frames hold a slow radio for 13 s of a 10-60 s
encounter, which is not the link that the design assumes. The turn stays at 8.
