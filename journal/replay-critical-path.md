# What bounds a replay on many cores

With weighted replication, `highlands` at scale 0.1 took 530 s on four 8-core workers, at about 50% efficiency. All timings below are single runs on
a shared 32-core machine with a load of 20 to 40.

## The chain of relay encounters

A node's encounters run one after the other. On the third day of `highlands` at scale 0.02 they cost:

| Encounter | CPU | Turns |
|---|---|---|
| Phones, radio | 2.4 ms | 29 |
| Phones, Wi-Fi | 18 ms | 60 |
| Relay, radio | 3.4 ms | 45 |
| Relay, Wi-Fi | 23 to 36 ms, two thirds on the phone | 125 |

The busiest relay at scale 0.5 has 12,138 Wi-Fi encounters a week, and buses tie the towns together. `harnesses/PlacementModel.java` (in commit c1cafcf) runs the real
placement with such costs, and gives the longest chain of dependent encounters and the busiest worker's time, at scale 0.5:

| Workers of 8 cores | Placement | Chain | Busiest worker | Relay encounters across workers | Moves |
|---|---|---|---|---|---|
| 1 | | 684 s | 4,736 s | | |
| 8 | the old costs | 805 s | 601 s | 4.5% | 4,945 |
| 8 | costs by link, moves by capacity | 787 s | 614 s | 3.9% | 3,257 |
| 8 | one period for the week | 917 s | 618 s | 5.2% | 0 |
| 16 | the old costs | 835 s | 307 s | 6.6% | 8,073 |
| 16 | costs by link, moves by capacity | 874 s | 322 s | 6.7% | 7,549 |

So the chain decides from 8 workers on, the network adds only a fifth to it, and the new costs gain nothing but fewer moves. They stay because
the speed estimates divide by them. The engine itself was 0.4% of the profile's samples after frames stopped being copied; the simulated disks are 6 to 8%.

## Pipelining failed

Commit 77a0d04 let an idle thread handle one side's frames while the other side produced them. We expected to save the relay's third. With it on
every second encounter of one run, a kilobyte took 23, 20, 19, 18 and 31 µs in five successive periods, against 23, 25, 21, 20 and 26 µs without. On a scenario of one
relay alone, three runs each took 15.7, 15.2 and 18.1 s, against 16.5, 14.8 and 18.4 s. The phone's work probably comes in bursts, at evictions and writes.
It was not tried on an idle machine.

Not built: interleaving a relay's overlapping encounters, which would run the phones' two thirds in parallel, and change the results.

## Why 32 threads gave 16 times the speed

That figure was for two days of `valleys` at scale 0.2, with the old router: 611 s against 37 s. The chain is not the cause (the trace allows 200 threads),
nor is the thread that reads it (2 s of CPU). What remains, and was not separated: the 35 s that the JIT compiler needs, which are most of so short a run, garbage
collection, which had 31 spare cores in the run on one thread, and virtual cores that may share a physical one. `timing.busy_share` now shows whether threads wait.

## Removed

`--restart-on-travel` (see `distributed-replay.md`) changed results and was no faster. Commit 5b57290 has it. That commit's `docs/distributed-replay.md` has the tables of the runs on up to 999 machines.
