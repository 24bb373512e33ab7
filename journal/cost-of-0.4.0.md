# What the fixes of 0.4.0 cost in delivery

`highlands` at scale 0.1, seed 7, `--hardware android`, with the command of docs/measurements.md. One run each; the scenario is synthetic.

| Commit | 24 h | 72 h | Other districts, 24 h | Other districts, 72 h | BLE, min a day |
|---|---|---|---|---|---|
| 74c6c8ee (0.3.0) | 47.2 | 87.4 | 13.8 | 76.9 | 9.8 |
| 701b2661, before K47's fix | 47.1 | 87.2 | 13.7 | 76.0 | 10.1 |
| d0eb1679, with it | 46.3 | 86.1 | 11.3 | 71.3 | 9.7 |
| ef51d4d1, before the quarantine | 46.2 | 86.0 | 11.4 | 71.1 | 9.7 |
| 5287e0f8 | 46.5 | 86.3 | 11.5 | 71.4 | 9.9 |
| 323a0052 | 46.3 | 86.3 | 11.2 | 71.7 | 10.0 |

Nearly all of the fall is the cost of [K47](bugs/K47.md): a phone carries nothing out of a zone whose key it lacks. The second and third rows differ in
`core` by that commit alone. An earlier trial of its main rule, on another seed, had cost other districts only 1.9 points.
The quarantine of [CA27](bugs/CA27.md) cost them 2.4 points in a three-day run. Here it cannot be told from the other fixes between ef51d4d1 and 5287e0f8.

From 74c6c8ee to e699ecda, delivery within 72 h went from 74.5 to 74.4 in `monsoon`, from 74.3 to 73.8 in `harvest`, and from 99.1 to 98.8 in `herders`.
In `herders`, delivery to other districts within 24 h fell from 46.9 to 41.7.

## Processing time

CPU milliseconds per encounter in `highlands` at scale 0.02, seed 7, `--hardware android`, on 32 idle cores: the median and range of three alternating runs of each pair.

| Before | After | Change |
|---|---|---|
| d0eb1679: 5.9 (5.2-6.4) | 8941cac7: 10.1 (two runs; a third timed out on a contended host) | Salted offers |
| 5287e0f8: 11.4 (10.2-12.3) | a800685a: 11.4 (11.2-12.1) | The summaries of [CA33](bugs/CA33.md), among others |

The summaries were the first guess, from two replays on a shared machine, and that was wrong. In a profile at e699ecda, a quarter of the samples were in the scan that matches a salted offer.
A repeated BLE encounter with 600,000 copies took 1.2 to 1.5 ms in 0.3.0, hardly more than with 6,000.

Release 0.3.0's last comparison of replay speed, at scale 0.05 with the scenario's hardware, was 295 s (292-345) for c1cafcf and 213 s (210-225) for b8787c77.
