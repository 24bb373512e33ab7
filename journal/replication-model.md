# Searching for replication rules with a model

## Problem

Where few people travel, a fixed number of copies delivers under half of what flooding does. Weighted replication came
with a model (`models/first_model.cpp`, 80% in 72 h on `highlands`), but that model passes weights and hints through
relays that cannot read them, and its offers are free. We needed the best rules under the real limits, and the fewest.

All figures here are from models of synthetic scenarios, not from real nodes. The model has no cryptography, packets,
integer counts, faults, refusals, timed re-sends, vaccine delay or per-stay limits, so it is optimistic.

## Method

    g++ -Ofast -march=native -std=c++17 -o replication_model journal/models/replication_model.cpp
    ./replication_model SCENARIO_DIRECTORY diagnose=1     # keys: models/settings.h; leaves *.model-cache in the directory

A run follows one channel in `sample` and divides airtime and storage alike. At scale 0.3 it takes about a minute
(`sample=80`, the results) or 20 s (`sample=240`, the search) on one core of a busy machine. Another `seed` moves the
level by up to 8 points at `sample=240`, so only paired runs compare. One paired difference has a noise of about 0.6.
Most effects come from two-level factorial runs (64 to 112 runs, 23 to 41 factors, least squares; standard error 0.1 to 0.3).
An effect under 0.5 is not established. Search and results use the same maps, except `highlands` 0.5.

Commit 05c52e7 has every experiment as a switch, and its defaults are the *plain port*: the first model under the real limits,
less the site weight, the import discount and offers made only to merge. Commit 3a090eb has the final rules plus the hint package.

## Result

Percent delivered within 24 h / 72 h. *Stores* are transfers plus kept streamed copies. Costs are per message, airtime per phone-day.

| Profile, scale, seed | Plain port | Final | Other area, 72 h | Stores | Streamed | Holders | Radio, min | Wi-Fi, s |
|---|---|---|---|---|---|---|---|---|
| `highlands` 0.5, 1 | 45.4 / 80.0 | 50.0 / 86.1 | 45 → 56 | 631 → 449 | 613 → 257 | 141 → 137 | 26 → 22 | 60 → 34 |
| `highlands` 0.3, 2 | 46.0 / 78.8 | 50.4 / 83.5 | 45 → 52 | 614 → 437 | 581 → 249 | 136 → 130 | 26 → 23 | 61 → 34 |
| `harvest` 0.3, 3 | 31.7 / 57.8 | 36.3 / 68.2 | 42 → 56 | 645 → 446 | 605 → 261 | 157 → 157 | 29 → 22 | 55 → 32 |
| `monsoon` 0.3, 4 | 42.5 / 75.5 | 45.5 / 78.7 | 26 → 30 | 537 → 401 | 594 → 246 | 123 → 119 | 45 → 30 | 58 → 34 |
| `herders` 0.3, 8 | 63.4 / 94.4 | 68.5 / 95.7 | 79 → 81 | 707 → 584 | 322 → 215 | 328 → 308 | 18 → 24 | 22 → 14 |
| `sparse` 0.3, 5 | 61.4 / 93.9 | 64.2 / 93.3 | 77 → 75 | 457 → 431 | 83 → 92 | 181 → 178 | 21 → 27 | 31 → 19 |
| `valleys` 0.3, 6 | 76.0 / 99.5 | 79.5 / 99.9 | 98 → 99 | 939 → 802 | 252 → 289 | 330 → 352 | 28 → 32 | 60 → 42 |

Only the final column pays for receipts. `sparse` gains nothing in 72 h. `valleys` is no cheaper in holders, and exceeds 30 radio minutes.

## What each rule gains by itself

Each row changes one thing in commit 3a090eb. Points within 72 h, one paired run per cell; the mean covers the row.

| Change | `highlands` 0.2, 0.3 | `harvest` | `monsoon` | `herders` | Mean | Also |
|---|---|---|---|---|---|---|
| A relay forgets what it evicted | -3.6, -4.0 | -8.5 | -3.6 | +0.9 | -3.8 | 30% more stores |
| No heading | -3.6, -2.5 | -1.9 | -2.9 | -1.6 | -2.5 | |
| No vaccines | -2.3, -2.7 | -1.7 | -2.7 | -1.3 | -2.1 | 44% more holders |
| Own messages start at 1, and are not restored | -2.5, -1.4 | -2.3 | -1.0 | -3.3 | -2.1 | |
| No renewal (two runs per cell on the first three) | -1.2, -2.0 | +0.1 | -0.4 | -3.5 | -1.7 | mean includes `sparse`, -6.4 |
| One Wi-Fi price for all receivers | -1.3, -0.3 | -1.4 | -0.6 | -0.9 | -0.9 | 18% fewer stores |
| `local` budget 70%, not 90% | -1.2, -0.5 | -1.5 | -0.9 | +0.2 | -0.8 | |
| No stream cursor | -0.8, -1.3 | -1.1 | -1.0 | +0.9 | -0.7 | 2.4 times the streamed copies |
| No merging of weights on offers | -0.6, -0.6 | -0.7 | -0.7 | -0.3 | -0.6 | |
| Zone updates per contact, not location records | +0.1, 0.0 | -3.1 | +0.1 | -0.3 | -0.6 | |
| No hub utility | -1.0, -0.8 | -0.4 | -0.6 | +0.6 | -0.4 | |
| No age factor | -0.6, -0.3 | +0.1 | -0.1 | +0.9 | 0.0 | 0.5 to 0.9 less within 24 h |
| No hint package (removed since) | +0.6, -1.0 | -0.2 | 0.0 | +0.8 | 0.0 | 6% more stores; 0.0 on 10 more samples |
| No offer back-off | +0.2, +0.1 | -0.4 | -0.3 | +1.2 | +0.2 | 11 more radio minutes |
| No receipts (weight 0.1) | +0.1, -0.7 | +0.3 | +0.5 | +1.0 | +0.2 | 7 points fewer confirmed |
| 30 bytes less per stored copy | +0.1, +0.1 | +0.9 | +0.3 | +1.0 | +0.5 | |
| Wi-Fi prices / 10, radio price 0.02, no stream floor | +1.5, +1.1 | +1.4 | +1.0 | +2.7 | +1.5 | 45% more stores, 6 more radio minutes |
| Phones of 64 MB | +5.9, +6.5 | +4.9 | +4.6 | 0.0 | +4.4 | 61% more holders |

The defaults take the cheap end, since a phone's CPU and the replay's memory grow with stores and holders.

**A wrong guess.** A quarter of the stored copies lie behind their envelope's front, so we built a *hint package*: tombstones
for evicted copies, a request that demotes an envelope at a relay, and a weight factor on learning a hint. It gained 1.7, then 0.2 once
relays remembered evictions, 1.2 with `nearest` lowered only on deposit, and 0.0 after tuning (-0.6 to +0.3 on the result's seven runs when removed).
Our reading: the real fault was that phones uploaded stale envelopes again as soon as a relay had evicted them.

## Other options

Points within 72 h, on the hard profiles. Each was measured on the defaults of its day, so they do not add up.

| Topic | Option | Result |
|---|---|---|
| Blind relay | Upload priority: the square root of the weight; always the top unless behind (kept) | +0.6; a further +1.0 |
| | Priority per stream: no decay; x0.98; x0.85, each against x0.93 | -8.3 (first model); -2.3; -1.7 |
| | Priority (1 + n/15)^-1.5 after n streams, against x0.94 (kept) | +0.5 |
| | 3 priority bits, not 4; no random order; no stream on radio | -0.1; +0.3; +0.3 |
| | Streamed weight: priority^0.6; with noise per phone; scaled by utility | -0.7; -0.9; -0.8 |
| | Capping a held copy's weight by the relay's priority | +0.9 at first, -0.2 with relay memory |
| | Raising the weight of what the relay lacks | +0.5 at first, 0.0 with relay memory |
| | The uploader keeps its weight; uploads limited to 1 MB | -0.5; -0.6 |
| | Streams of 2 MB; 8 MB; relays of 64 MB that stream all | -0.5; 0.0; +1.5 |
| Offers | Offering every copy above the price, in order to merge | 48 radio minutes, not 26 |
| | Weight x0.9 for each "held" answer | -1.2, 11 fewer radio minutes |
| | Radio price 0.1, not 0.03, with back-off x3 and 1.5 s of announcements | -0.8 (24 h: -2.1), 8.5 fewer radio minutes |
| | Weights on air as powers of 2: rounding the logarithm; unbiased (kept); powers of 4 | -0.8; -0.1; a further -0.2 |
| | Even splits, not by utility (kept) | 0.0 |
| `nearest` | Not sent; not kept at all | +0.1 and 21% more stores; -0.1 and about 45% more |
| Vaccines | No replies to announcements; none through relays; no push between phones (dropped) | -1.7; -1.1; -0.5 to +0.1 |
| | Relays keep all (kept); phones keep all; 18 bytes, not 10 | +0.6; -2.7; -0.2 |
| Receipts | Weight 0.3, against none | -0.4 |
| Zone updates | Weight 0.1 or 2, not 0.5 | within the noise |
| `local` budget | 90%; 75%; 50%, with `private` using the rest, against one pool | -0.1; -1.1; -3.2 |
| | A fixed 70% and 30%; 50% or 25% away from home | -2.3; -1.2 or -3.1 |
| Heading | Four headings; 4 h of look-ahead; a term for progress; utility for any mobile phone | each within 0.3 |
| Dropped at no loss | Site weight, import discount, weight growth in transit, route time in the time factor, confirming a zone through a resident, utility for the home zone | each within 0.6 |
| Storage | Value per byte; phones remember evictions; ageing the zone's own envelopes | +0.3 to -0.2; -0.3; -0.9 |
| Cost | An admission value that rises with the bytes held (`fill_mb=3`); a cache of at most 8 MB | -0.6 and 20% fewer stores; -1.2 and 6% fewer |
| Zones | At least 50 workers, not 100; 250 (first model) | +0.2 to +0.7; -3.8 |
| Keys | Any worker may use any relay; a visitor enrolls on its second day | +1.6 (other area +6.5); +0.6 |
| Bounds | Instant vaccines; a true heading; unlimited phones | +3.9; +0.8; +7.1 |

## The remaining loss

Points of offered messages, final defaults, by the furthest progress towards the zone in which the recipient really stays.

| Cause | `highlands` 0.5 | `harvest` 0.3 |
|---|---|---|
| Never addressed to that zone | 0.3 | 5.5 |
| Never got nearer than the sender's zone | 0.7 | 6.9 |
| Same area, lost on the way | 0.8 | 3.3 |
| Never left the sender's area | 1.1 | 2.1 |
| Left it, but never reached the recipient's | 2.4 | 1.6 |
| Reached the area, but not the zone | 1.9 | 1.9 |
| Reached the zone in the last 24 h | 2.3 | 3.3 |
| Reached it earlier; recipient over 2 km from a relay | 1.1 | 3.8 |
| Reached it earlier; recipient nearer | 3.4 | 3.3 |
| Of all these, the recipient had moved | 0.5 | 19.1 |

Knowing the recipient's future zone recovers only 4 to 8 points of `harvest`: most such messages are then lost on the way instead.

| Idea for moved or remote recipients | `harvest` | Decision |
|---|---|---|
| One flooded 16-byte location record per move, readable by all contacts | +1.3 to +3.1 | Kept. The model does not charge for storing or reconciling records. |
| The same on Wi-Fi only | +0.5 | |
| Residents of the old zone forward envelopes | +0.9 | Dropped: modelled optimistically, and it tells them who moved where. |
| Enrolling again after two nights | +1.0 | Kept. |
| Declaring a zone after 3 h there, from noon on | -0.5 to -2.4 | Dropped: a quarter more envelopes. |
| Receiving in any zone, with all copies announced (all hard profiles) | -0.9 | Dropped. |
| A hamlet tag that phones of that hamlet prefer to keep | +0.6 | Dropped: it narrows the recipient to a hamlet. |
| Keeping envelopes for remote cells that the phone has visited | 0.0 to +0.7 | Dropped. |
| More utility far from a relay; renewal on arriving at a remote site | -0.3; +0.1 | Dropped. |

## Figures that came with the first model

Percent within 24 h / 72 h: `highlands` 1, 47 / 80; `monsoon` 0.5, 42 / 78; `harvest` 0.5, 35 / 64; `campaign` 0.5, 45 / 76; `herders` 0.5, 67 / 96;
`valleys` 1, 72 / 96; `sparse` 0.5, 66 / 95. We did not repeat these or the following, in points within 72 h on `highlands` or its family.

| Option | Result |
|---|---|
| No vaccines; streams of 2 MB; relays of 64 MB; relays that read but get no private copies | -4.8; -2.0; -0.2; +0.1 |
| Phones of 64 MB; with a radio like BLE too; 1% couriers | +6.2; +9.4; +2 |
| Progress hints; admission values; remembering evictions; full renewal (`camps`) | +3; +3; +0.5; +8 |
| Not asking first; relays as mailboxes only; giving an imported envelope once | -3; -4 to -9; -2 to -5 |
| Keys for adjoining zones too; for one zone only | -0.7; -5 |
| Only the most mobile 12%, or 3%, carry between zones | -2.5 (`herders` -17); -7 |
| Higher prices and streams of 2 MB | -7, with half the transfers |
| Flooded vaccines, sharding, journey costs, learned departures, earlier zone updates | within 2 |
