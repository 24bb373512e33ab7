# Workers who move

## Problem

Where most workers change village every day or two, the router loses far more against flooding than on `highlands`. Within 72 h, [the model](models/scale) delivers 81.0% on `harvest` where flooding
delivers 93.6%, and 89.4% against 97.9% on `survey` (two maps each). One `highlands` map gives 90.6% against 98.1%, so moves account for about 5 points on `harvest` and 1 on `survey`.

Figures are from the model at 40,000 phones with `text_factor=0.35`, unless marked *real*. A cell has the points within 24 h / 72 h, and the change in airtime. Two runs differ by about 0.25 points from noise alone.
[movers-model.patch](patches/movers-model.patch) has the bounds and the rules that were not built, for the model of the commit that added it.

## Bounds

A mover is a phone that spends its next three nights away. Rows have two maps, or one (†).

| If | `harvest` | `survey` |
|---|---|---|
| Links had ten times the rate (`highlands`: +2.1/+3.5) | +3.4/+5.4, -69% | +5.3/+4.6, -72% |
| Senders knew every future zone | +0.8/+4.8, +7% | +1.0/+1.8, +9% |
| Zone updates took no time | +0.5/+3.8, +2% | +0.4/+0.8, +1% |
| Every holder re-addressed its copies at once† | -0.8/+3.1, +25% | -1.1/-0.6, +41% |
| Owners stated each move at 04:00 | +0.1/+2.9, +9% | +0.7/+0.1, +10% |
| Movers had every key | +1.5/+1.7, +1% | +0.7/+1.9, +2% |
| A phone knew on arrival that it will stay the night† | +0.3/+1.5, +4% | +0.6/+0.1, +5% |
| Vaccines took no time† | +0.8/+1.3, -24% | +1.4/+1.1, -28% |
| Movers enrolled on arrival | +1.0/+0.9, +1% | +0.3/+0.7, +1% |
| Headings were exact† | +0.6/+0.8, -3% | +0.4/-0.3, -2% |
| A query needed no key and no fix† | +0.6/+0.6, 0% | +0.6/+0.4, 0% |

We had guessed that updates travel too slowly. But flooding them gains only 0.15†: they already move as fast as people do. The loss is two trips in a row, one for the update and one for the re-sent message.
That also bounds what receipts or teammates' updates could teach a sender, so neither was tried.

## Rules that a phone could follow

The first five rows are means of six samples on two maps (standard error about 0.12), and of two on `highlands`. The others have one to four samples.

| Rule | `harvest` | `survey` | `highlands` |
|---|---|---|---|
| 1. Announce a zone on arrival | +0.1/+0.4, +1% | +0.1/+0.1, +1% | -0.1/-0.2, +1% |
| 2. One flooded location record for all contacts | +0.2/+0.5, -1% | 0/+0.3, -3% | -0.1/-0.1, 0% |
| 3. Two contacts count as residents | +0.3/+0.1, +1% | +0.3/+0.5, +2% | +0.1/-0.2, 0% |
| 1 and 2 | +0.2/+1.0, 0% | 0/+0.2, -2% | -0.1/-0.4, +1% |
| 1, 2 and 3 | +0.3/+1.2, +2% | +0.3/+0.7, -1% | +0.2/-0.2, +1% |
| Contacts answer queries without a key | +0.1/+0.3, 0% | +0.1/0, 0% | +0.1/+0.2, 0% |
| Any resident does† | -0.1/0, 0% | +0.2/-0.2, 0% | |
| Uploads to a relay without a key | 0/+0.1, 0% | -0.2/0, 0% | -0.1/+0.1, +1% |
| Re-sends have four times the value† | 0/+0.3, +1% | -0.1/+0.1, +2% | |
| Senders omit the old home† | +0.1/+0.1, -2% | +0.1/-0.2, -4% | |
| Any zone is announced from 16:00† | -0.1/-0.3, +8% | +0.1/-0.5, +6% | |
| Senders add the two likeliest next zones† | -0.3/-0.4, +7% | +0.1/-1.1, +11% | |
| Holders in the old zone re-address copies† | -1.0/-1.2, +43% | did not finish | |
| Old copies spread to nearby zones† | -4.3/-3.8, +44% | -4.3/-1.8, +33% | |
| The same with little weight, for known movers† | +0.1/-0.5, +8% | 0/-0.3, +11% | |

**Every rule that guesses a zone loses,** because its copies take the bytes of full links from others.

- **Rule 1** (`arrival_km=8`) sets the second zone after a stop of 30 minutes, 8 km from the last night's position, in a zone that the phone did not visit on an earlier day. On `harvest`, 89% of these name the next night's zone. It was [built](#arrivals), with two changes.
- **Rule 2** was not built. It needs a new record, store and protocol version, and quotas against floods. A removed contact could read the records until their key changes.
- **Rule 3** was not built, because it weakens privacy. Any contact, also an office, would see a phone's carried copies, queries and headings in every zone, and frame lengths would show a relay that two phones are contacts.

## The model's corrections

It charged an update's offer in full while it scaled down the update's bytes for the sample. And it lacked `ZoneUpdater`'s repeat of an update to a contact that has moved.
Correcting both adds 0.3 points and removes 1 to 6% of the airtime. The second table's rows without †, and its row on re-addressing, already have both.
The model now also keeps 43,000 vaccines, as a label of a real node does.

## What real nodes send for a move

The model has no searches, count markers or second updates, so we counted them on *real* nodes. These are the envelopes that were created on day 4 of `survey` 0.05 (seed 7, nine zones, the app's hardware, commit 71f78463),
and their copies by the end of that day. [envelope-census.patch](patches/envelope-census.patch) has the counters.

| Cause | Envelopes | Share of stored copies | Share of their bytes | Envelopes that told a contact a new zone |
|---|---|---|---|---|
| Messages and their timed re-sends | 60,000 | 43% | 63% | 225 |
| Re-sends after a move | 14,000 | 10% | 18% | 56 |
| **Searches at a move** | 30,800 | **20%** | 7% | 185 |
| Later searches | 6,900 | 2% | 1% | 3 |
| **Count markers** | 7,800 | **9%** | 4% | 0 |
| **Updates for a new home** | 4,700 | **7%** | 3% | 739 |
| Updates for a second zone | 2,100 | 4% | 2% | 665 |
| Receipts and replies | 11,100 | 5% | 2% | 35 |

So 47% of the copies held no message. A search had only eight zones to go to here, and has twelve on a larger map.

We had expected bugs that lose a mover's messages, and found none by reading the code for nights without a fix, the second zone's expiry, re-sends and the throttle. We did not trace single messages.
At full size, real nodes deliver 78.9% on `harvest` where flooding delivers 91.7%, and the model gave 77.8% and 91.6% on another map, which leaves little room for such a bug.

## A model of the channels

[channel_model.cpp](models/scale/channel_model.cpp) runs the updates, searches, receipts and re-sends of every channel. Its transport is flooding over a part of the encounters, with added delays and losses.
It follows all messages, so two seeds differ by 0.02 points. It has no link capacity, and weighs each envelope by an estimate of its copies instead: **a gain here is before congestion,** and was about twice the scale model's for arrivals.
It gives 80.8% where the scale model gives 81.3%, and on the map above its counts are of the census's size.

How often an envelope reaches a phone outside its zone is a guess (`stray_share`). With 0.35 searches are nearly worthless, so these tables use 0.1, which favours them.
The maps are `harvest` and `survey` at scale 0.3 (seeds 31 and 33), `relocation` at 0.15 (seed 34), and *daily*: `survey` at 0.15 (seed 35) with 80% of the teams moving every day. The rules were chosen on these maps.
A cell has the percent within 72 h, and the change in copies and in bytes against the first row. Each row includes those above it.

| Rule | `harvest` | `survey` | `relocation` | Daily |
|---|---|---|---|---|
| Release 0.5.0 | 77.25 | 82.14 | 97.20 | 76.56 |
| The search waits for an item; no second update | 77.35; -4%; -1% | 82.49; -14%; -6% | 96.64; -6%; -2% | |
| Distant zones wait after a short move | 77.35; -18%; -7% | 82.49; -22%; -9% | 96.61; -13%; -5% | 77.37; -21%; -9% |
| Arrivals | 78.49; -15%; -5% | 83.27; -18%; -6% | 97.24; -6%; +1% | 78.27; -18%; -6% |
| Only a second night moves the home: **built** | **78.51; -18%; -5%** | **84.01; -16%; -2%** | **97.19; -5%; +3%** | **79.38; -16%; -1%** |

Within 24 h, the last row gains 0.3, 1.2, 2.2 and 2.1 points.

### Searches

A search only matters to a pending item, and the end that has one can search. So it now waits for an item, and starts with the first announcement of a zone, about a day earlier than the change of home.

| Zones of that search | `harvest` | `survey` | `relocation` |
|---|---|---|---|
| None | 76.88; -10%; -5% | 81.64; -26%; -12% | 94.71; -11%; -5% |
| 4 | 77.15; -7%; -3% | 82.17; -20%; -9% | 95.96; -9%; -4% |
| 6 | 77.23; -5%; -2% | 82.29; -16%; -7% | 96.45; -8%; -3% |
| 12 | 77.40; 0%; 0% | 82.45; -5%; -2% | 96.91; -2%; -1% |
| 2, and 2 for each zone that is nearer than the own move's | 77.38; -3%; -1% | 82.48; -12%; -5% | 96.82; -4%; -1% |
| 2, and 2 for each pending item: **built** | 77.35; -4%; -1% | 82.49; -14%; -6% | 96.64; -6%; -2% |

The last two rows also omit the second update, which by itself saves 1% of the copies and changes no delivery. We nearly dropped the search on the evidence of `harvest` and `survey`; `relocation` loses 2.5 points without it.
**The built rule alone loses 0.6 there,** which arrivals win back.

On `harvest` the later searches, of 49 zones each, cost more than the first. A phone that has moved to one of the 12 nearest zones is found by its contact's search, so it now adds the distant zones one search later.
The price: if the contact has moved far and has nothing to send, the two reconnect at that contact's timed search, up to 3 days after its move. A contact on 0.5.0 searches as before.

Not built, on the daily map: waiting until the contact has been silent for 48 h (-0.8 points, -4% of the bytes), a receipt's weight for the updates of quiet channels (-0.1, -2%), and no re-send with under 18 h left (-0.1, -3%).

### Arrivals

The nodes measure the distance from the nearest site of the last night's zone, which needs no new stored field. These rows are gains within 72 h, and the change in bytes.

| Stop of 30 minutes | `harvest` | `relocation` | `highlands` (seed 32) |
|---|---|---|---|
| At 4 km (`stray_share=0.35`) | +1.16; +6% | | +0.14; +9% |
| At 6 km | +1.3; +3% | +0.8; +25% | +0.06; +2% |
| At 9 km | +0.9; +1% | +0.8; +22% | |
| At 6 km, unless the phone has made such a day trip before | +1.3; +3% | +0.8; +16% | |
| At 6 km, from 12:00 | +1.19; +4% | +0.66; +18% | |
| At 6 km, from 14:00: **built** | +1.14; +3% | +0.63; +7% | |

The first version would have cost `relocation` a quarter more bytes, since its travellers wait in several villages a day. The hour removes most of that.

**Disclosure.** A contact, also an office, now learns the zone of a first afternoon stop 6 km away, even if the worker goes home again; the threat model says so. A holder of that zone's key sees the updates and the `resident` bit some hours earlier.
No `relay` or `worker` link gets a new record or field. Private travel announces no arrival.

### The home

A stay of 20 h with a night used to move the home. A worker who moves on daily then lost the first home, where many messages still go, and started searches every day.
Without that rule the scale model gains 0.27 on `harvest`, 0.75 on the daily map and -0.17 on `survey` (standard errors 0.1, 0.2 and 0.2), at equal airtime.

### Count markers

Most markers repeat an earlier one after 3 h or a restart, or follow envelopes that are all still under way. They matter only if carriers lose a whole run, so they now have a receipt's weight and length.
Neither model has markers, so this change has no figure of its own. In the census a receipt had 66 copies, and a marker 176.

## Spending the freed airtime

Nothing here was built. Two designs of 16 runs varied 15 settings at once, in the scale model at scale 0.3 with offer entries of 2.4 bytes. [movers-design.patch](patches/movers-design.patch) has the settings and the script.
A cell has the points within 72 h (standard error 0.1), and the airtime.

| Change | `harvest` | `highlands` | `harvest`, load 1.6 |
|---|---|---|---|
| Arrivals at 8 km | +0.50; +1% | -0.02; +1% | |
| Prices x 1.8; x 1.6 in the last column | -0.32; -14% | -0.03; -13% | -0.11; -9% |
| Half the price for a resident's own zone | -0.03; +5% | +0.10; +5% | |
| No traveller's discount for a copy that the peer holds | +0.18; +8% | +0.10; +7% | |
| A traveller's loading gets two thirds of a link | -0.07; 0% | +0.09; 0% | |
| No heading home after an arrival; a visitor settles in 3 h | -0.05; -0.07 | +0.04; -0.03 | |
| A night at home ends the second zone | -0.07; 0% | -0.01; 0% | |
| Weight 2 for the copy to a traveller's home; 3 for an update | -0.02; -0.03 | -0.03; +0.01 | |
| Half the weight for a receipt, of which 2 to 3 points fewer arrive | +0.11; -1% | -0.02; -1% | -0.03; -1% |
| `base_utility` halved; doubled in the last column | -0.27; -5% | -0.05; -4% | +0.23; +5% |
| `arrival_weight` doubled | +0.11; +2% | 0; +1% | +0.10; +1% |
| `giver_halving_progress=5` | | | +0.20; +1% |
| `upload_weight=3` | | | +0.19; +1% |
| Eight other constants | | | Within 0.11 |

We combined the last four named changes with prices x 1.4, for equal airtime. That gained 0.38 and 0.57 on two further maps of the small scales, and **nothing at full size:** -0.19, +0.15 and, at triple load, +0.29 on `highlands`;
+0.10 and -0.03 on `harvest`; -0.27 on `survey` (one pair each, on maps that tuned nothing). It also stored 6% more copies. So the constants are still on their plateau.

**What stands in the way:** a tenth more airtime buys 0.1 to 0.2 points on `harvest`, and next to nothing on `highlands`. Freed airtime is worth more to the battery than to delivery, so the prices stay.
The rest of a mover's loss is the two trips in a row, the missing keys, and full links.
