# Custody between gateways

[Hubs](gateway-hubs.md) have since replaced the offers, the routes and the forwarding. The derived queue, the stored bit, the order and the quota remain.

**Problem.** Gateway links ran the round of two phones, which is built to send a good part of a store cheaply. Two tests at scale showed messages that never crossed, with every link up.

- A hub with 13 peers and 30,000 copies kept 56 to 59 of 132 new messages. A round examined 8,192 slots and the recent copies, and every link's rounds aged the recent ones.
- After an outage, 0 of 200 messages crossed. 16 visitors had each taken half of their weight, and 1,500 later messages raised the price above the rest.

Both come from one cause: a weight estimates how rare a copy is among phones, and says nothing of whether the only route has carried it.

| Option | Why not |
|---|---|
| No sampling on gateway links | It fixes the first (132 of 132 in 5 s), and not the second |
| Reserve weight for the gateway link | A hub that loses its disk, or a link that breaks after its acknowledgment of a frame, still loses the copy |
| Use the progress hint as the acknowledgment | It is already stored. But its steps merge costs that differ by 1 above 100, and a visitor can lower it |
| A hub that only switches batches in memory | Both links must be up together, and capped links pause for most of an hour |
| Send without offers | A restart repeats every pending payload, and two gateways of one zone send each other all that the same phones gave both |
| The phones' 32-bit offers | With 300,000 copies, one entry in 14,000 matches falsely, and would wait for the timeout |
| Queues as a view of the copy store, with one stored bit | Chosen |

Only the first was built and measured; the others were rejected by reasoning.

## Decisions

- **The queue is derived:** the copies whose exit is elsewhere and that lack the bit. So a new network file, a lost state file or an upgrade needs no repair; at worst copies are offered again, at 8 bytes each.
  The bit is the unused top bit of the saved weight, so the file's format is unchanged.
- **What is in flight is kept in memory for each instance of a peer,** across links. A redial repeats no offer, which a link that breaks every 12 kB needs. A peer's restart changes its instance ID, and everything pending is offered again.
- **The exit comes from the network file,** not from the gateways that answer. Otherwise a gateway that has just started would give its backlog to the wrong exit, whose acknowledgment ends the custody. So [CL54](bugs/CL54.md) stays open.
- **A hub acknowledges only what the exit has acknowledged,** in its next round with the source. That starts no early round, which would cost each capped link 6 kB.
- **The exit syncs its cache files before it acknowledges.** Compaction deletes a file before it rewrites the live items, so a power loss within that step can still lose acknowledged copies.
- **A full queue refuses.** Two gateways that were full of copies for each other could never exchange them, so a quarter of the cache stays outside custody. Each queue may take four times the free rest, so a gateway that is off blocks no other.
- **Deadline order** means that a link whose load exceeds its cap for days sends only copies that are about to expire. Nothing handles that yet.

Hubs still read addresses, and all gateways share a key. Encrypting batches for the exit changes what a hub stores, and keeps the queues, the order and the acknowledgments.

## Phones with large stores

They had the hub's fault. A sampled window did not wrap, so the last slots, which hold the newest copies, were almost never in it, and 40 idle rounds with a neighbor aged 99.5% of the recent ones.
A query of a store with over 49,152 copies for its zones never tested the middle ones. Both samples are now cyclic, and a copy stays recent while its weight is 0.6 or more. `LargeStoreTest` has the three cases, which all failed.

## Measurements

Real daemons on loopback, one run each:

| Case | 0.4.0 | Now |
|---|---|---|
| A hub with 13 peers and 30,000 copies; of 132 new messages | 73 to 76 | 132, in 5 s |
| An outage, 16 visitors and 1,500 later messages; of the first 200 | 0 | 200 |
| 300 more wait at a hub for a gateway that is off, and the hub loses its cache files | not run | All cross, 40 s after both have restarted; none repeats |
| 64 simultaneous visitors of a relay, which is then killed; of 640 | 240 | 640 |

Replays of `highlands` (seed 1) with `--hardware android`, cut short; the messages of one day are scored. Each is one run, with the changes to [fetching](office-fetch.md) and [relays](relay-crowd.md) included,
so differences of a few tenths mean nothing, and no change's gain is separated. Pairs are the percentages delivered within 24 h and by the end.

| Replay | Build | All | Same district | Other district | BLE minutes a day |
|---|---|---|---|---|---|
| Scale 0.05, 96 h, scored from 24 h | 0.4.0 | 63.6 / 92.6 | 30.7 / 85.5 | | 6.44 |
| | Now | 63.8 / 92.8 | 30.9 / 86.1 | | 6.49 |
| Scale 0.1 with `--gateways`, 60 h, scored from 12 h | 0.4.0 | 47.1 / 59.8 | 25.5 / 43.1 | 17.0 / 31.3 | 4.48 |
| | Now | 47.5 / 59.9 | 25.7 / 43.2 | 18.6 / 31.9 | 4.55 |
