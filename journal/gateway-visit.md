# The cost of a gateway's visit

## Problem

A phone's visit to a gateway took 21 to 40 ms. A gateway's visits run one after the other, so they were the longest chain of a replay with 20 gateways: 1,480 s, against 218 s without ([replay-hub.md](replay-hub.md)).

**Method.** Profiles of real visits from a checkpoint at 72 h, of `highlands` with two gateways: scale 0.02 with `--load 3`, and scale 0.1 with two districts. The gateways held 87,000 to 129,000 copies, and their visitors 64,000 to 97,000.

**Roofline.** A visit fills its link: 14 s and 260 to 300 kB of BLE, also when the same phone has been there within 5 minutes. The visitor does the same work on a store of nearly the same size, so its side is the bound for what is particular to a gateway: 8.4 to 11.4 ms, against the gateway's 14.3 to 20.

## Changes

| Change | Cause |
|---|---|
| The custody quota is counted only if all copies together could exceed one queue's share | The count scanned the store in each second of a visit: 16.5% of the visit on the small map, and 27.5% on the larger one |
| The uplink's scan tests only the pending copies and the changed slots (`MatchingSlots`) | Each new copy started a scan of the store, up to ten a second. The replay hid that, since its uplink connects every 10 minutes |

Neither changes what a node does. `scripts/run-benchmark gateway` with 60,000 to 84,000 copies, alternately on a busy machine, in ms of CPU for a visit:

| | The gateway's side | Its uplink meanwhile | The visitor's side |
|---|---|---|---|
| Before | 9.3, 8.8, 9.3 | 8.1, 7.7, 7.7 | 5.4, 5.0, 5.2 |
| The first change | 6.5, 6.4, 7.0 | 7.3, 7.5, 8.1 | 5.1, 5.0, 5.5 |
| Both | 6.2, 7.2, 7.2 | 0.9, 1.0, 1.1 | 4.8, 5.4, 5.4 |

So the gateway spends 54% less, and the two sides, which make the replay's chain, 15% less.

## Wrong guesses, and what was not built

- **Repeated visits are not idle.** They moved 250 to 280 kB, as first ones did, so spacing them would cost delivery.
- **Dropping a copy once its exit has it** would shorten only the passes over the store, which are now about 8% of a visit. The gateway could then not send it again after the exit's loss, and would take it again from the next visitor.
- **Opening and closing the phone's side outside the gateway's task** would take under 2% out of the chain.

## What remains

The two sides are general encounter code, and their cost follows the link's bytes. A gateway whose cache is over 60% full still counts its custody once a second, and so does any gateway while copies arrive from its uplink.
