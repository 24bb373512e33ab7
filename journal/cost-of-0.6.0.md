# What the fixes of 0.6.0 cost in delivery and airtime

These figures precede [the speed work](where-the-time-goes.md#after-the-speed-work-of-060).

## The regression test's airtime

`DeliveryRegressionTest` rose from a recorded 424 s to 436 s. The rise was put down to the [second parity](log-parity.md), which sends nothing, so this is an independent check.
If space is the whole cause, 0.5.0 must show the same rise with less capacity, and the fixes none with more. The parity's reserve grew by 3.7 kB in the test's stores of 150 kB.

The test's scenario, seeds 1 to 8, mean and standard error; 0.6.0 is commit d8b10179:

| Build | Capacity of phones and relays, kB | Radio airtime, s a day | Transit, MB | Delivered, % |
|---|---|---|---|---|
| 0.5.0 | 150 | 426.5 ± 1.3 | 26.4 | 93.3 ± 0.2 |
| 0.5.0 | 148 | 431.9 ± 1.1 | 27.9 | 93.0 ± 0.4 |
| 0.5.0 | 146.3 | 436.7 ± 1.2 | 29.1 | 92.1 ± 0.5 |
| 0.6.0 | 150 | 436.0 ± 1.7 | 29.0 | 92.8 ± 0.3 |
| 0.6.0 | 152 | 431.5 ± 1.8 | 27.7 | 93.8 ± 0.3 |
| 0.6.0 | 153.7 | 428.2 ± 1.7 | 26.5 | 94.3 ± 0.3 |

- The rise is real, and is that of 3.7 kB less space: both builds lose about 2.5 s for each kB. At equal space they differ by -0.7 ± 2.1 s and 1.7 ± 2.1 s, so no other fix shows, and no bisection was needed.
- Three quarters of the added bytes are transit copies. The likely reason is that these stores are always full, and a phone takes again what it has evicted; that was not traced.
- The rest of the 12 s was an outdated figure: 0.5.0 gives 425.9 s on the test's three seeds.
- The median CPU time of an encounter was 0.73 to 0.77 ms for 0.5.0, and 0.77 to 0.79 ms for 0.6.0, on a busy machine.

So the cost is inherent in the parity, and the recorded figure is 436 s with the same tolerance and seeds. The reserve grew by 2.5% of these stores, 0.6% of a relay's 8 MB and 0.4% of the app's 128 MB.

## `highlands`

Scale 0.02 (800 phones), `--hardware android --threads 4`. The scenario and the replay have the same seed. The two builds ran side by side on a busy machine, once each, so the CPU times are rough.
0.6.0 is commit d8b10179, which lacks the fixes that were merged later.

| Seed | Build | Within 24 h, % | Within 72 h, % | Airtime, s a day | Flash, MB a day | CPU for an encounter, ms |
|---|---|---|---|---|---|---|
| 11 | 0.5.0 | 71.67 | 98.15 | 420.4 | 5.24 | 4.95 |
| 11 | 0.6.0 | 71.66 | 98.21 | 419.9 | 5.48 | 5.12 |
| 12 | 0.5.0 | 67.64 | 98.98 | 312.0 | 3.85 | 4.13 |
| 12 | 0.6.0 | 67.65 | 98.97 | 311.8 | 4.09 | 4.26 |

The fixes cost no delivery and no airtime here, and no run broke a promise. A phone writes 0.24 MB more flash a day (5 to 6%), probably the parity's journals, and an encounter takes about 3% more CPU time.
These runs have no gateways, and seed 11 has no message between districts, so they say nothing about that traffic or about the full size.
