# What an acknowledgment between gateways holds for

**Problem.** In 0.5.0 an origin released a copy at its exit's acknowledgment, and took it back only when one epoch packet said so. Testers lost that packet in three ways ([CN2](bugs/CN2.md), [CN8](bugs/CN8.md), [CN12](bugs/CN12.md)).
`CustodyConvergenceTest` runs four or more gateways and two hubs through 60 random steps: kills, power losses, full and lost disks, replacements, revocations and updates. With the gateway code of 0.5.0, 8 of its 40 seeds lost copies. Now none of 1,500 does.

The options below were rejected by reasoning, unless they have a number.

## A loss must be heard

| Option | Why not |
|---|---|
| Repeat the epoch after a "dropped" frame only | A hub also loses files without a word |
| Name the epoch in every outcome | An origin with nothing to send gets no outcome, and 0.5.0 cannot parse a longer one |
| Take a probe's reply as the confirmation, which 0.5.0 sends too | A hub can drop the epoch and pass the probe |
| Repeat at a fixed interval | 300 peers and two hubs cost about 180 kB for each round, of a cap that may be 1 MB |
| A confirmation packet; repeats when a peer becomes reachable after a drop, and after 10 minutes with an eightfold backoff | Chosen. At most four repeats by the timer |

The confirmation counts for one hub only, because an outcome belongs to the last epoch that preceded it through the same hub.

## A change of gateways needs no packet

The origin can see it in its network file, if it remembers the previous one. A comparison in memory misses `network install` on a stopped daemon, so the ledger stores each peer's zone, in entries that 0.5.0 reads as empty checkpoints.
A gateway that has lost its ledger then finds every peer new, and repeats all, which is right. Voiding all acknowledgments at any revocation would be simpler, but each gateway would send three days of copies again.
A repeat that finds no copy no longer uses the hourly ration, or the first start would spend it.

## Three windows became two

One window and one pause used to answer both a full hub and a full exit, so a refused packet stopped everything behind it. A hub's drop now holds back the ordinary copies, an exit's refusal only the refused ones, and neither the urgent ones.
