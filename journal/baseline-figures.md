# Baseline figures

The reference for every later gain is `replay --design baseline`: stochastic binary spray-and-wait with
16 copies, no receipts and no re-sends. The tag `baseline` is commit b221a0e, where it gives, in percent
within 24 h / 72 h and with no violation:

| Scenario | Delivery | MB per phone-day | CPU ms per encounter |
|---|---|---|---|
| `valleys`, scale 0.05, seed 1 | 45.6 / 56.3 | 1.43 | 0.89 |
| SocioPatterns workplace trace, imported with the defaults | 30.8 / 56.2 | 0.18 | 1.43 |

The full-size figures are from commit 98ba301, a little earlier, with the same baseline rules.

## Full size

Public generator, scale 1, seed 7; `--seed 7`. Each run took 7 to 10 minutes on six workers of 8 AMD
EPYC cores. No run had a promise violation. Percent delivered within 24 h / 72 h:

| Profile | All | Same village | Same area | Other area | Abstract model (seed 1) | MB per phone-day | CPU ms per encounter |
|---|---|---|---|---|---|---|---|
| `valleys` | 39.9 / 47.6 | 89.1 / 97.9 | 9.6 / 22.1 | 0.29 / 0.73 | 40 / 48 | 1.42 | 1.03 |
| `sparse` | 39.2 / 43.4 | 92.4 / 99.1 | 3.0 / 7.4 | 0.07 / 0.19 | 40 / 44 | 1.42 | 1.03 |
| `slow-radio` | 37.1 / 45.7 | 83.9 / 96.5 | 7.5 / 18.1 | 0.22 / 0.59 | 39 / 47 | 1.37 | 1.04 |
| `relocation` | 26.1 / 34.2 | 53.5 / 63.3 | 12.4 / 24.7 | 0.26 / 0.68 | 26 / 34 | 1.42 | 1.18 |
| `surge` | 38.8 / 46.3 | 86.9 / 96.3 | 8.8 / 20.4 | 0.26 / 0.64 | 40 / 48 | 2.21 | 1.40 |

The real nodes are within 2 points of the abstract model everywhere. On `valleys`, 51.4 of the 52.4
undelivered points are messages of which no copy reached a device of the recipient's village; none
was evicted.

At the same commit, before any tuning, `zoned` delivered 54.2 / 85.8 on `valleys` (other area 9.0 /
57.1) for the same 1.42 MB and 1.28 ms.

## Against the ONE simulator

On `valleys` at scale 0.05, seed 1, the replay delivers 56.2% of 150,002 messages within 72 h (commit
d3d10dd). The ONE's binary spray-and-wait delivered 57.6% of 1,000 sampled messages, whose 95% interval
is about 3 points either way, so the two agree.
