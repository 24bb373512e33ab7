# Recovery by generations

## Problem

Release 0.2.0 (c1cafcf) [rekeyed](rekeying.md) with a second Noise handshake. Its instances were random, so seven rules ordered them, and its addresses used
a counter that a restore rolls back. A second restore on one day blocked the contact until midnight UTC. The random test allowed 17 days, which hid that.

## Choice

A restore takes a generation, `max(stored + 1, time)` with 16 random bits, and repeats one reset packet. Crossed resets combine their shares, so they need no
tie-break, and a wrong clock costs a round trip. The [protocol](../docs/protocol/channels.md#recovery) has the rules.

`models/recovery_model.py RESTORES REKEYS CLONES` enumerates every loss, repetition and order, and counts the round trips to converge from each state:

| Arguments | States | Most round trips |
|---|---|---|
| 1 0 1 | 85 | 1.5 |
| 1 1 0 | 1,205 | 1.5 |
| 2 0 0 | 4,303 | 2.5 |

## What the model missed

It has no addresses. A carrier holds one envelope for each address, and a reset has no vaccine, because a replaced device must read it too. So a new reset at an
address that a carrier already holds does not move. The fault simulator, which allows 8 round trips through the same carriers, found that:

- With four addresses a day, drawn at random, channels stalled when both ends were restored (seeds 397, 618, 896, 1287 and 1465 at a14871c).
- Those seeds passed once a reset that no peer takes moved after a minute, and then to the next day's four. Seed 1587 still stalled.
- It passed once answers had 12 more addresses, which only a node with a pending reset tests.
- That assumed that the recipient of an answer has a pending reset. A restored node also answers completed resets that carriers still hold, so a node now tests
  those addresses within a day of its last reset too.

More addresses for every reset were rejected without a measurement: each costs every channel a test at every encounter.

## Faults that the simulator found later

| Fault | Tried | Chosen |
|---|---|---|
| Resets of lost disks held every address that an answer used that day (2 of about 2,000 runs) | Moving every second repeat to the spare addresses: a peer without a recent reset does not test them, and `RestoreTest` stalled | A repeated answer goes to one of tomorrow's spare addresses as well |
| A cancellation expired, or its recipient was restored, and a false gap stayed (3 of 1,200 runs) | A daily repeat by the confirmed clock, which lags after a power loss | An hourly scan by the wall clock. A list with a silent member repeats the notice to all, every 3 days, until the retention ends |
| A restore undid a cancellation whose resend had been shown under a new number | | Every resend keeps its position. If the resend of a cancelled message is lost, the recipient shows no gap, and the sender sees `unconfirmed` |
