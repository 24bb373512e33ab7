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

- **Rule 1** (`arrival_km=8`) sets the second zone after a stop of 30 minutes, 8 km from the last night's position, in a zone that the phone did not visit on an earlier day. On `harvest`, 89% of these name the next night's zone.
- **Rule 2** was not built. It needs a new record, store and protocol version, and quotas against floods. A removed contact could read the records until their key changes.
- **Rule 3** was not built, because it weakens privacy. Any contact, also an office, would see a phone's carried copies, queries and headings in every zone, and frame lengths would show a relay that two phones are contacts.

## The model's corrections

It charged an update's offer in full while it scaled down the update's bytes for the sample. And it lacked `ZoneUpdater`'s repeat of an update to a contact that has moved.
Correcting both adds 0.3 points and removes 1 to 6% of the airtime. The second table's rows without †, and its row on re-addressing, already have both.
The model now also keeps 43,000 vaccines, as a label of a real node does.
