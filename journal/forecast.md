# Sampling in the forecast

A full replay of 40,000 phones takes over 20 core-hours, and a forecast needs several runs in 20 minutes on 32 cores. So it simulates a sample.

## Release 0.2.0

The reference is `highlands` at scale 0.1, seed 1, where the full replay delivers 81% in 72 h (54% to another area). `harnesses/scenario_to_spreadsheet.py` turns it into
a spreadsheet of 30 villages. Each row is one run of `network forecast --quick --phone-storage 12MB`, with 1,000 phones and 2.7% of the messages.

| Sampling | Low | Expected | High | Expected, other area |
|---|---|---|---|---|
| Storage in proportion to the load, plus 200 kB; whole encounters | 94 | 99 | 98 | 97 |
| Plus 23 kB; airtime in proportion too | 87 | 95 | 97 | 81 |
| The same, and the low run has twice the load | 76 | 95 | 97 | 81 |

The first version equalled flooding: sampling had removed the scarcity that decides delivery. It is still 14 points too high. Four of them are movement (flooding reaches 99.6%, against
95.6%): every village has a relay, and travellers stop at each. We did not separate the rest. Travellers are a larger share of a sample, and the reference's phones have 2 to 32 MB, not 12.
No constant was fitted to the reference; the report says how far off it was, and the doubled load was added so that the range covers it. It has not been checked on a second map.

Travellers cannot be sampled, since a route with four trips a day would lose them all. For the 300 villages of `highlands` they made a quick forecast 5,900 phones and 2.6 million
encounters a run. Most encounters repeat a recent one between the same two phones, and dropping those within 6 h (2 h without `--quick`) leaves 0.6 million (1.1 million).

The 30 villages take 520 s of CPU for three runs. The 300 have 5.5 times the encounters with `--quick`, and about 10 times without, so we expect one and two to three core-hours. They were not run to the end.

## Paired runs

With one random stream, adding a courier changed every later draw, and chance hid its gain on a small map. Messages are now drawn before the travellers, and each resident has a stream of its own.

## Two errors that cancelled

The reference is now the same map with `--hardware android` at a14871c. A sample should give the same result at any size, and it did not. Percent within 24 h / 72 h:

| Sample | Runs | All | Same district |
|---|---|---|---|
| None: the full replay | 1 | 47.0 / 85.4 | 28 / 82 |
| 500 workers; a pair meets once in 6 h | 5 | 49.4 / 80.0 | 29 / 77 |
| Once in 2 h | 2 | 51.1 / 82.6 | 35 / 82 |
| Every encounter | 2 | 53.7 / 89.0 | 40 / 89 |
| Also the whole village's hamlets, and travellers who write only if they are in the sample | 2 | 46.5 / 80.3 | 26 / 79 |
| The same with 1,500 workers | 1 | 46.1 / 81.6 | 21 / 77 |
| 500 workers, and a spreadsheet of the whole week's trips, not the first two days' | 4 | 47.0 / 82.0 | 23 / 79 |
| The same with 300 workers, and routes cut to 8 trips a day instead of 20 | 3 | 43.6 / 71.4 | 13 / 61 |

Each encounter's airtime already shrinks with the load, so dropping encounters or travellers takes capacity away twice. That hid the opposite error: a sampled village had
two hamlets, with 60% of its people beside the relay, and up to half of those who wrote were travellers. Both are gone, and routes keep 50 trips a day, or 20 with `--quick`.
The last row was an attempt at a cheaper quick mode, which halved the time on 300 villages and lost 11 points.

Part of what remains is movement, which we did not fit. The harness sees only trips with an encounter, so it finds about 80% of a spreadsheet's trips in the forecast's own scenario.
The forecast's trips are made by 230 regular travellers, mostly in the morning, and the reference's by 670 people throughout the day.

## Intervals

Two seeds of 0.2.0 moved the median village by 33 points. A run's messages share a few travellers, so the unit of chance is the run: five runs give Student's t interval, and a what-if is
paired by seed. A village is named as worse only after Bonferroni's correction, with the mean variance of all villages as a lower bound, since five runs of a small village often agree by chance.

## Small maps

A forecast of three villages took minutes, and its tests 6 of the CI's 20. Such a map has 23 nodes and 8,800 encounters a run, which depend on each other in one chain: 7 runs on 2 threads took 130 s and 210 s of CPU on an overloaded machine.
The runs are independent, so they now run concurrently, as far as they have 1,500 phones together. That bounds the heap by that of one full sample. The CPU time is unchanged; 18% of it sorts a relay's log at each visit, and 12% makes ephemeral keys.
On 4 threads the same forecast then took 72 s, with the same figures. Five of the six tests with replays use a packet radio, which takes 105 s of CPU where BLE takes 209.
