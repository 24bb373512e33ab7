# Sharing one radio channel

## Problem

A KISS modem senses the carrier, but tells the host neither that the channel is busy nor that a frame
has gone out. Frames have no addresses, and must not get stable ones.

## Attempts

Goodput is record bytes over the channel's capacity, for one simulated hour at SF7 and 125 kHz with
5% loss (`SimulatedChannel`, seed 1). The queue is the longest that any modem's was seen to be.

| Design | 2 nodes | 20 nodes | 20 nodes, 5 hidden from each | Queue, 20 nodes |
|---|---|---|---|---|
| A random backoff after every frame heard, growing with the busy links | 0.60 | 0.18 | 0.17 | 46 |
| Pacing per link, turns, a wide window for answering beacons, closing idle links in a crowd | 0.61 | 0.47 | 0.50 | 2 |
| The same, and a frame that is too early to be a reply does not end the wait | 0.68 | 0.46 | 0.44 | 1 |
| The same, waiting 2 frames for the peer instead of 1.5 (chosen) | 0.66 | 0.44 | 0.54 | 1 |

The first design failed in two ways. All 19 hearers of a beacon gave their answers to their modems
before the first answer ended, so handshakes took 43% of the airtime. And a host does not hear
collisions, so it fed its modem faster than the modem could send. The changes of the second row were
made together, and not measured apart.

In the second design each timeout added a frame in circulation between two peers, until both modems
always had one waiting and 26% of the frames overlapped. The third brought that to 2%.

The test's minimums (0.6, 0.4 and 0.4) were set after these runs. The guesses before any run had been
0.65, 0.45 and 0.2.

## Recognizing a linked peer

| Option | Outcome |
|---|---|
| A temporary station ID | Links all encounters of that period |
| The open link IDs in each beacon | Chains overlapping encounters together |
| One link at a time | Three nodes in range would repeat their announcements for ever |
| A 10-bit tag per link, keyed by the session key (chosen) | 4 bytes per beacon |

## The duty cycle across restarts

The wall clock cannot say how long the node was off: a box without a clock battery boots at a fixed
date, and a wrong jump forward would clear the record. So downtime counts as zero, except after a
normal stop in the same boot ([CL63](bugs/CL63.md)). Airtime is saved
in advance, 1/32 of the limit at a time, which avoids an fsync per frame.

## Idle neighbors

Two idle nodes at a 1% duty cycle used 24 s of their 36 s an hour. Stretching the link timeout, and
with it the keepalive interval, to the allowance of 4 frames brought that to 12 s. Repeated rounds are
spaced by the duty cycle too; that was in place before the first measurement.

## Channel use

In a simulated hour with collisions and 5% loss (`Radio*Test` in `daemon`), records fill 68% of the channel between 2 nodes without a duty cycle, and 46% among
20 nodes at 10%. Two idle nodes use 22% of their allowance at 10%, and 35% at 1%.
