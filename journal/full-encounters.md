# Full encounters, and what else was tried between districts

## Problem

With the [fitted value function](value-function.md), real nodes delivered 89.5% within 72 h at the design size, and 59.6% between districts. The goals are 90 and 65.
Two searches had found no better constants, so this one looked for the stage that loses, and for new rules.

All figures are from [the model](models/scale) at full size, on maps of seeds 2 to 4, unless marked *real*. "Other" is the share between districts within 72 h, and airtime is in minutes a day.
[scale-experiments.patch](models/scale-experiments.patch) has every rule below, for the model of commit 81974d8e.

## Where messages between districts are lost

`stages=1` follows the nodes up to a stage, and floods from every copy that reaches it, within keys and fixes. One sample of two maps:

| Flooding starts once a copy has | Map 3 | Map 4 |
|---|---|---|
| Left its author | 89.8 | 93.1 |
| Left its zone | 88.3 | 91.1 |
| Been carried out of its district | 81.2 | 86.6 |
| Been handed over there | 78.2 | 84.7 |
| Reached the recipient's district | 66.0 | 79.1 |
| Reached the recipient's zone | 63.8 | 76.0 |

The mean of the last row is 69.9, and the nodes alone deliver 66.5. So 17 of the 25 points are lost in boarding and in changing vehicles, and 3.4 in the last hop, which the replay's "not fetched" had suggested.

| Bound, against 91.55 and 66.5 on those samples | 72 h | Other | Airtime |
|---|---|---|---|
| Ten times the rate where a crew has the key | +1.7 | +8.0 | |
| Where one phone lacks the key | +0.9 | +4.2 | |
| For other visitors | +1.7 | +6.5 | |
| Between residents | +1.1 | +4.6 | |
| A tenth of the prices in towns, and no daily limit; in villages | +0.1; +0.1 | +1.3; +0.6 | +2.0; +4.0 |
| A twentieth of all prices, and no daily limit | +0.2 | +1.6 | +11.6 |
| **On other samples** | | | |
| Messages from afar are worth 3 times as much on their whole way; 8 times | -0.1; -0.7 | +0.1; -1.6 | -0.3; -0.4 |
| No delivered copy is ever offered | +0.8 | +3.1 | -3.1 |
| No relays; every relay reads and routes as a stationary courier does | -1.4; +2.8 | -4.3; +10.4 | |
| A relay streams nine times as much at the same cost | +1.5 | +5.3 | |
| Its log has no padding and no duplicates | +0.5 | +1.5 | |

**Airtime is not the limit: the bytes of the tenth of the encounters that fill are.**
We had expected that near messages crowd out far ones there. They do not: far messages compete with each other.
Of a traveller's full encounter, 37% is delivered already, 43% has been nearer, and 20% is new.

## Built

| Rule | 72 h | Other | Airtime | Copies held |
|---|---|---|---|---|
| Shorter offer entries (measured at 2.8 bytes in place of 5.25; built at 3.5) | +0.38 | +0.6 | -0.67 | |
| A large store drops copies below the value 0.0003 | +0.06 | +0.4 | 0 | -12% |
| A message for its author's zone starts with 6, not 15; with 3, not 8 | +0.05; +0.04 | +0.3; +0.3 | -0.1; -0.1 | |
| A visitor without the key gives 2.5 times the weight | +0.09 | +0.6 | +0.2 | +2% |
| And keeps 0.8 of its own, not 0.5; keeps 0.2 | +0.09; -0.06 | +0.1; -0.8 | +0.2; -0.1 | |
| **All, as built: six samples of three maps** | 90.71 to 90.96 | 65.2 to 66.6 | 10.45 to 10.07 | 41,000 to 36,000 |

The first row is two runs. The next four are effects of folded Plackett-Burman designs of 16 to 40 runs, whose standard error is about 0.06 within 72 h and 0.3 between districts. No single row is established.

**Offers** were 18% of the real nodes' bytes, with nine entries for each stored copy. Sorting saves 8.5 bits of a value, and 26 bits in place of 32 save six more.
One value in 1,000 then falsely matches a store of 67,000 entries, which withholds that copy for one round. At 24 bits, a store of 530,000 would miss 3% of the copies, to save 7% of an entry.
The replay's attacks read a store through offers, so they now confirm each match under a second salt.

The same rules before and after, on other inputs. Pairs are within 24 h / 72 h, and the figures of 0.4.0 are from the earlier model on other maps or samples.

| Input | Samples | 0.4.0 | Before | After | Other | Airtime |
|---|---|---|---|---|---|---|
| `harvest` | 1 | 36.7/66.4 | 38.9/73.2 | 38.8/73.1 | 42.6 to 43.3 | 11.7 to 11.3 |
| `survey` | 1 | 41.5/82.2 | 43.6/87.4 | 43.5/87.6 | 54.3 to 55.7 | 14.4 to 13.6 |
| `monsoon` | 1 | 42.6/80.6 | 44.3/85.5 | 44.3/85.7 | 47.3 to 48.2 | 10.1 to 9.6 |
| `highlands` at three times the load | 1 | 45.0/74.6 | 44.5/82.7 | 44.4/82.9 | 43.9 to 45.9 | 19.5 to 18.8 |
| `highlands` with 100,000 phones | 1 | 44.1/78.2 | | 47.7/88.9 | 58.1 | 9.8 |
| `harvest` with texts | 2 | | 42.5/80.4 | 42.4/80.5 | 58.5 to 59.3 | 10.6 to 9.9 |
| `highlands` with texts and 130 couriers | 2 | | 53.8/94.3 | 53.6/94.3 | 82.2 to 82.1 | 9.5 to 8.8 |

The lighter local messages and the heavier arrivals cost about 0.1 within 24 h. **Within a village, the six samples fall from 98.8 to 98.5,** which we noticed only when real nodes lost as much.
[The lighter local message](#winning-back-the-same-village) is a cause. Renewal at each further site, with three other changes, gave 98.7.
*Real* nodes on the scenario's own packet radio, which the model lacks, give 67.8/99.6 before and after the shorter offers, at 16.9 and 16.7 minutes (five days of `highlands` 0.02, seed 5, one run each).
The new weights ran on that radio only in `DeliveryRegressionTest`, whose shares stayed within their tolerance, and whose airtime fell from 448 to 424 s.

## Winning back the same village

At the design size, real nodes fell from 98.5 to 98.0 within a village, and from 68 to 65 in the worst one. These are *real* nodes on a week of `highlands` 0.05, seed 5 (nine zones, the app's hardware), one run each:

| A message for its author's zone | All | Same village | Three worst villages | Airtime |
|---|---|---|---|---|
| Starts with 15 | 65.13/97.07 | 85.39/99.58 | 88.9, 90.8, 93.9 | 6.79 |
| Starts with 2 | 65.00/97.00 | 84.94/99.45 | 87.9, 89.3, 93.3 | 6.50 |
| Starts with 2, and gets 15 once under 60 h remain without a vaccine: **built** | 65.01/97.08 | 84.91/99.56 | 88.3, 90.1, 94.1 | 6.66 |

**So the lighter weight does lose, and the model shows it:** 99.63 to 99.53 on this map, and 99.29 to 99.09 on one sample at full size. It needed no correction.
Whether that explains all of the 0.5 at full size is not established. The new rule wins back most of the loss within 72 h, about half in the worst two villages, and none within 24 h.
Of the lost messages in one sample, several had both ends in the zone, meeting hundreds of phones, while only a quarter of the zone got a copy.

Each change by itself, from two folded designs of 16 model runs on `highlands` maps 1 to 3. Two figures are the two designs. An unused column gave 0.13 overall, 0.26 in the same village and 0.11 minutes, so **no row is established**.

| Change | 72 h | Same village | Other | Airtime |
|---|---|---|---|---|
| The overdue rule: **built** | +0.11; -0.02 | +0.10; +0.22 | +0.5; -0.2 | +0.06; +0.07 |
| A local message starts with 6 | -0.02; -0.13 | +0.18; +0.19 | -0.2; -0.7 | +0.09; +0.09 |
| Any phone that enters a zone raises its copies for that zone to 0.5 | -0.14 | +0.26 | -1.4 | +0.32 |
| Only a resident does, to 0.2 (`return_weight`) | +0.13 | +0.14 | +0.1 | +0.06 |
| Every copy in its zone keeps a weight of 0.02 | +0.01 | -0.05 | 0 | +0.06 |
| An author restores 4 even after a relay has had the message | -0.03 | 0 | -0.2 | +0.10 |
| A relay streams 1,100 kB; 1,320 kB | +0.09; -0.13 | +0.02; -0.17 | +0.2; -0.4 | +0.05; +0.04 |
| Its index has 30 kB | -0.01 | -0.09 | 0 | -0.03 |
| No low-value copy is dropped (18% more copies); only below 0.0001 (4% more) | +0.14; +0.13 | -0.03; -0.03 | +0.3; +0.2 | -0.06; -0.06 |
| An offer's entry costs 0.33 | +0.02 | -0.10 | -0.1 | +0.25 |
| 0.8 of the price | +0.12 | +0.17 | +0.2 | +0.43 |

The same-village and "other" columns count a delivery in its last 12 h in part. We then combined the best three, and compared directly, on one sample each. Cells are within 72 h; other; airtime.

| Map | Before | Overdue rule, 0.9 of the price | And `return_weight=0.2` |
|---|---|---|---|
| `highlands` | 86.25; 53.0; 9.86 | 86.61; 53.0; 10.16 | 86.59; 52.4; 10.22 |
| `harvest` with texts | 78.20; 57.2; 9.89 | 78.41; 56.3; 10.24 | 78.20; 55.4; 10.35 |
| `monsoon` | 81.27; 26.1; 8.71 | 81.45; 25.5; 8.97 | 81.22; 25.7; 9.06 |
| `survey` | 86.45; 51.1; 13.73 | 85.57; 48.3; 14.15 | 85.94; 49.9; 14.25 |

Neither combination gains on average. On *real* nodes (4.5 days of `highlands` 0.02, seed 6) they took 5.8% and 7.8% more airtime, and delivered the same 99.3. So the price stays, and the renewal was dropped.
The overdue rule alone gives 85.89, 49.1 and 13.86 on that `survey` sample: **a loss of 0.6**, which one pair cannot tell from noise. It was not run alone on `harvest` or `monsoon`.
It costs real nodes 2.6% of their airtime on the small map. It was not run on real nodes at the design size, and is not expected to reach 90 and 65.

## Not built

Effects of the same designs, unless a row names its runs. None exceeds twice its error in the wanted direction, except the first.

| Idea | 72 h | Other | Airtime |
|---|---|---|---|
| Value by an envelope's messages per byte; repeated on six samples. A header would have to show the count | +0.23; +0.16 | +1.1; +0.6 | -0.1 |
| Value by its length alone | -0.17 | -0.4 | -0.2 |
| A traveller's loading gets two thirds of a link; three quarters | +0.18; +0.04 | +0.6; +0.3 | 0 |
| A phone that meets many visitors acts as a station | -0.14 | -0.7 | +0.7 |
| A phone adopts a quarter of the utility of the travellers that it meets | +0.04 | -0.1 | +0.6 |
| Utility for any phone that may leave; for a trip that ends as far from the destination | -0.16; +0.05 | -0.5; -0.1 | +0.3; 0 |
| Renewal in a town without progress; by age; by the progress since the hint | 0 | +0.4; 0; 0 | +0.3; 0; -0.2 |
| Renewal at each further site of the destination zone | +0.07 | -0.2 | +0.2 |
| Weights fall less between phones whose stores overlap | +0.08 | 0 | +0.1 |
| Messages for nearby zones start with 7 | +0.03 | +0.7 | -0.2 |
| No age discount for heavy copies, such as re-sends | -0.09 | -0.3 | 0 |
| Deadlines in hours of daylight; trips by the hour of the day | +0.07; +0.05 | +0.3; +0.2 | -0.1 |
| With texts, 0.62 of the prices, to spend the free airtime (four runs) | 0 | +0.1 | +1.1 |
| Three times the cost of an offer's entry, to save CPU time (six samples) | -0.16 | -0.3 | -0.8 |
| An author does not restore its weight (six samples) | -0.25 | -0.3 | -0.4 |
| Dropping copies below 0.001: another 11% fewer | -0.09 | -0.3 | +0.3 |
| A relay's stream: more rotation, no tiers, slower ageing, a longer index, hints in blocks | within 0.15 | within 0.4 | |
| Uploads: other ranks and weights; 35 kB; 110 kB | within 0.1; -0.19; +0.07 | within 0.4; -0.6; -0.3 | |
| A visitor without the key uploads 600 kB under the zone's public key (two runs) | 0 | 0 | +0.2 |

**Routes that know the keys.** A bus whose crew lives in A carries from A to B, and nothing back, yet a route costs the same both ways. Directed costs from the through trips of phones that have the key
gained 0.5 and 2.3 without tuning, and 0.3 and 1.5 if they ignored the keys (two runs each). But an operator who knows where each crew lives gains four times as much by giving it a courier's code.
Phones could learn those delays, but the table would take days to measure and to spread.

**Opaque cargo.** We looked for a way to load a traveller without the zone's key, and found none that keeps P6. Whatever the traveller's own code can open at home, relays with that code can open too, and they know which resident sealed each block.
A key that follows by another route only delays that. A second layer for another village makes that village's phones a decryption oracle, and a mix of residents falls to a relay that feeds it one block.
Blocks under the far zone's key can be opened only next to that zone, where the bus stops for minutes. These are arguments, and none was built.

**A stream that a phone chooses** is the largest bound within today's keys, and needs a request that depends on the phone's trip, which the [relay link's invariant](../docs/protocol/relay.md) forbids.

## The model's corrections

It now orders a relay's log by tier and rotates the end of a stream, as `BlockOrder` does, and limits a bundle to the largest size class. Together that lowered it by 0.4 and 1.3 (two runs).
Each encounter seeds its own random numbers, so that two runs differ less.
