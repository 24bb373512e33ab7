# Refuse before evicting

## Problem

Oldest-first eviction takes whatever has waited longest, which is usually the only copy of an envelope
that is still on its way.

## Measurement

With the standard capacities nothing but a box's deposits is ever evicted. To overflow the stores,
`valleys` at scale 0.05, seed 7, ran with 400 KB phones and 2 MB boxes. Percent of offered messages:

| Rule | Last copy evicted | Within 24 h / 72 h | MB per phone and day |
|---|---|---|---|
| `zoned`, oldest first (`oldest_first_eviction=1`) | 5.71 | 64.9 / 85.1 | 1.40 |
| `zoned`, refuse before evicting | 0.35 | 58.1 / 84.1 | 1.88 |
| `baseline` | 0.00 | 43.5 / 49.9 | 1.17 |

About 4.5% of sends were refused in each run, by phones with hundreds of channels whose own data does not
fit in 400 KB. The baseline loses no last copy because its 16 copies stay with 16 holders near the
sender, the author among them, where most of them are of no use.

## Choice

Refusing loses 16 times fewer last copies, and is the default. It is not free: in this overload it delivers
1 point less in 72 h and 7 points less in 24 h, because a full phone declines fresh envelopes to keep
day-old ones, and a declined batch has used its airtime. A phone that knew which of its envelopes a box
has could evict those first; that is not built, since 32 MB phones stay far from full.
