# What the fixes of 0.4.0 cost in delivery

`highlands` at scale 0.1, seed 7, `--hardware android`, with the command of docs/measurements.md. One run each; the scenario is synthetic.

| Commit | 24 h | 72 h | Other districts, 24 h | Other districts, 72 h | BLE, min a day |
|---|---|---|---|---|---|
| 74c6c8ee (0.3.0) | 47.2 | 87.4 | 13.8 | 76.9 | 9.8 |
| ef51d4d1, before the quarantine | 46.2 | 86.0 | 11.4 | 71.1 | 9.7 |
| 5287e0f8 | 46.5 | 86.3 | 11.5 | 71.4 | 9.9 |

The fall precedes the second row. The likeliest cause is [K47](bugs/K47.md): a phone carries nothing out of a zone whose key it lacks. It was not isolated,
and a trial of that rule alone, on another seed, had cost other districts only 1.9 points.
The quarantine of [CA27](bugs/CA27.md) cost them 2.4 points in a three-day run. Here it cannot be told from the other fixes between the last two rows.
