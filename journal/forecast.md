# Sampling in the forecast

A full replay of 40,000 phones takes over 20 core-hours, and a forecast needs three runs in 20 minutes on 32 cores. So it simulates a sample.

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

## Cost

Travellers cannot be sampled, since a route with four trips a day would lose them all. For the 300 villages of `highlands` they made a quick forecast 5,900 phones and 2.6 million
encounters a run. Most encounters repeat a recent one between the same two phones, and dropping those within 6 h (2 h without `--quick`) leaves 0.6 million (1.1 million).

The 30 villages take 520 s of CPU for three runs. The 300 have 5.5 times the encounters with `--quick`, and about 10 times without, so we expect one and two to three core-hours. They were not run to the end.

## Paired runs

With one random stream, adding a courier changed every later draw, and chance hid its gain on a small map. Messages are now drawn before the travellers, and each resident has a stream of its own.
