# The value function at full size

## Problem

At the design size, release 0.4.0 delivers 83.2% within 72 h, and 42.2% between districts, where flooding delivers 97.6% and 91.0%. Keys and missing fixes
limit flooding to about 95.5 and 81. The rules had about twenty constants, chosen by hand on maps with one or two districts.

Pairs are percent within 24 h / 72 h, "other" is the share between districts within 72 h, and airtime is in minutes a day. All scenarios are synthetic.
Figures come from the model unless marked *real*.

## The model

[models/scale](models/scale) follows one channel-interval in 300, and divides each link's rate by 300. Its defaults are today's rules.

    g++ -Ofast -march=native -std=c++17 -o scale_model journal/models/scale/scale_model.cpp
    ./driftpost scenario generate --profile highlands --scale 1 --seed 1 --out h
    ./scale_model h diagnose=1 seed=0

Commit 6e9bf151 has it with every term of the searches below, and commit 6da0a0fc with the rules of 0.4.0.

**Speed.** A run took 167 s of CPU. Seven encounters in ten are between phones that met in the last 4 h, so these now examine only their new copies. That cut the
run from 92 s to 59 s, and gave 51.3/86.1 against 51.6/86.0. Sorting only where a link may fill, and fewer copies, did the rest.

**Noise.** Two runs of one message sample differ by about 0.2 overall and 1 between districts. Two *samples* differ far more: four samples of one map gave
39.5, 44.4, 47.9 and 51.9 between districts. So compare only on equal samples, and average several for an absolute figure.

**Against real nodes.** We believed that the model was 5 points too kind between districts, and looked for a bug in the nodes. That figure came from one sample.

| `highlands` 1, seed 1, the rules of 0.4.0 | All | Same village | Same district | Other | Airtime |
|---|---|---|---|---|---|
| Model, mean of four samples | 48.7/84.0 | 98.2 | 89.8 | 45.9 (standard error 2.7) | 10.6 |
| *Real*, c347a28d | 48.7/83.8 | 97.7 | 90.8 | 42.2 | 9.7 |

Reading both did find three differences. Only an author knew that an envelope is a receipt, so carriers now tell by its length. A share on air was at most 4, and is now 16.
And the model merged villages into zones by distance, where the planner uses trips; it now does the same.

## Finding the limit

One map and sample, each against 51.4/87.7 (other 54.6) or the run named.

| Bound | 72 h | Other | Meaning |
|---|---|---|---|
| Ten times the rate for phones that cross borders | +1.2 | +5.3 | Their encounters are a limit, |
| For all other pairs with keys | +1.8 | +4.0 | but so are those that fill a town with copies |
| For a giver without the zone key | +0.4 | +0.6 | Unloading is not |
| At relays, whose stream has its own cap | -0.1 | -0.5 | |
| Every copy knows its envelope's best progress (against 86.1) | -0.2 | -0.6 | Airtime falls from 9.2 to 6.2 |
| No quarantine (against 87.2) | -0.1 | -0.3 | |
| Offers and queries cost nothing (the same) | +0.7 | +2.1 | |

Our guess was that delivered and overtaken copies, 42% and 37% of a full encounter, were the loss. Removing them saves airtime and gains no delivery: a copy that is slightly
behind often reaches another route. The discount for such copies ended up much *weaker* than the 0.3 that we had started with.

**Learning from paths.** We logged 6.5 million transfers with 30 features, and marked those on the path of a first delivery. Boosted trees ranked the features: weight 27% of the gain,
hours left 21%, time since the last progress 9%, the receiver's expected progress on its whole trip 7%, and its progress to the next zone 1%. A transfer to a phone that expected to save 2 to 8 of route cost
was on a path 14 times as often as others. With eight features, the best quarter of the transfers held 88.6% of the credit, and with all of them 91.7%.
So a learned function had little to add to a product of a few factors, and we built none. The regression did show which factor was missing: the trip.

## The search

`models/scale/optimize.py` is an evolution strategy, and `parameters.json` starts it at today's constants. Each pair of runs moves every constant up in one run and down in the other, on one map and sample. The score is the share within 72 h,
plus 0.3 of that within 24 h, 0.05 of "other" and 0.04 of the receipts' share, less a price on airtime that holds the mean at its limit. Deliveries near a deadline count in part, which lowers the noise.
The first search had 65 constants, 25 maps (`highlands`, `survey`, `harvest`, `monsoon`), runs with and without compression and couriers, and 1,530 pairs: 20 minutes on 200 cores.

| Mean of four samples on two maps outside the search | All | Other | Airtime |
|---|---|---|---|
| The search's result | 50.7/90.2 | 63.8 | 10.0 |
| Without weight decay, with one first weight, one threshold and a linear trip utility | 50.8/90.2 | 63.8 | 10.2 |
| Also without a claim of how many strangers a phone meets | 50.8/90.1 | 63.5 | 9.8 |
| Also with one exponent in transit, and rounded: **built** | 50.8/90.2 | 63.7 | 9.8 |

The search tripled the trip's utility, lowered the weight's exponent from 1 to 0.8 and 0.6, doubled the cost of an offer's entry, and halved the price. It set the exponent of an envelope's length to 0:
value per byte gains nothing, probably because long envelopes hold several messages.

A second search from there, with 638 pairs and ten more terms, gained nothing: 50.7/90.2 and 63.9 on the same four samples. Its terms were factors for a copy's back-off, for a copy that its holder
brought or wrote, for the hour of a trip, and for how often held copies are offered again. Only the hour had a gradient. So these rules are on a plateau.

## Each rule by itself

Twenty maps that no search had seen: 14 of `highlands`, and two each of `harvest`, `survey` and `monsoon`. Each row changes the built rules in one respect. The standard error within 72 h is 0.05 to 0.08,
and about 0.2 in the last group. A minute of airtime buys about 0.15 points.

| Without | 24 h | 72 h | Other | Airtime |
|---|---|---|---|---|
| Whole trips: a claim names only the next zone | -0.09 | -0.89 | -4.1 | 0 |
| The second and third heading | +0.04 | -0.14 | -0.4 | 0 |
| The exponents of the weight | -0.15 | -0.45 | -0.9 | -0.6 |
| The factors for route cost and zone size | -0.03 | -0.31 | -0.8 | -0.2 |
| The factors for the progress hint | -0.10 | -0.24 | -1.4 | +0.8 |
| The loss of weight to a traveller | +0.02 | -0.15 | -1.1 | +0.8 |
| The boarding cost of small zones | -0.08 | -0.14 | -0.7 | +0.1 |
| The doubled cost of an offer's entry | -0.01 | -0.13 | -0.5 | +0.5 |
| The route's time in the deadline | -0.06 | -0.11 | -0.4 | +0.2 |
| The discount for the holder's own trip | -0.07 | -0.10 | -0.6 | +0.3 |
| **With, and not built** | | | | |
| Value per byte | -0.15 | -0.54 | -1.8 | -0.5 |
| Answers that say whether a held envelope has been nearer | +0.04 | -0.08 | -0.4 | -0.2 |
| Exact hints in both offers and answers, at no cost in bytes | +0.22 | 0 | +0.1 | -0.5 |
| Claims with every earlier trip in full | +0.02 | -0.09 | -0.6 | 0 |
| Route costs from the counts of through trips, in place of the boarding cost | +0.06 | +0.17 | +0.9 | +0.1 |
| **Bounds and assumptions** | | | | |
| A phone knows its next trip | +0.21 | +0.62 | +2.5 | -0.4 |
| Every phone has every key | +1.7 | +3.3 | +13.5 | +0.6 |
| Links of 60 kB/s | +2.2 | +2.9 | +9.7 | -5.5 |
| Texts that compress to 0.31 | +2.2 | +2.5 | +8.0 | -3.0 |
| The same, and 130 couriers | +3.3 | +4.5 | +16.7 | -2.6 |
| The same, and 20 stationary couriers | +3.7 | +5.4 | +20.4 | -2.6 |

The 14 maps of `highlands` average 50.1/90.1 and 63.4 at 9.8 minutes, and range from 88.1 to 92.1. With texts they average 52.3/92.5 and 71.8, and with couriers too 53.6/94.7 and 81.7.

Progress in answers had seemed to gain 0.3 on one map, and was built before this table took it out again. Through trips had gained 0.8 before the search; the boarding cost
gets most of that from the populations, so the operator needs to list no timetables. **What remains is keys:** a crew takes nothing out of the far town, and only a courier's code changes that.

**Short messages.** Compression left 3 minutes of airtime unused. A price of 0.3 of the usual turns 52.9/92.1 and 70.2 into 52.9/92.6 and 71.8, at 9.0 minutes in place of 6.9 (four samples).
So a node scales its prices by the square of its messages' mean length over 165 bytes, which leaves incompressible traffic as it was.

## Other failures

One run each, so a difference under 0.3 is not established.

| Idea | 72 h | Other |
|---|---|---|
| One order of value for both directions of a link | -0.5 | -1.3 |
| Ranking by the time since the last progress, which needs a byte in each copy | +0.1 | +1.0 |
| Weights that decay by 15% every 2 h, in place of most of the age factor | -0.7 | -0.7 |
| Relay uploads of 25 kB, not 67; indexes of 50 kB, not 15; streams of 250 kB, not 660 | -0.1; +0.1; -0.6 | -1.4; +1.0; -1.2 |
| Relay uploads of 260 kB for couriers | -0.2 | -0.5 |
| At most 60,000, 40,000 or 25,000 copies on a phone, to save memory | -0.7; -1.8; -3.5 | -3.2; -6.3; -10.7 |

The large stores are those of travellers, so a cap evicts what matters most. Dropping copies below a value of 0.0003 costs nothing and stores 15% fewer (four samples). It was built later, with the rules of [full-encounters.md](full-encounters.md).

## Movers

`harvest`, seed 3, with texts at 0.4 of their size, before the search. Flooding delivers 92.5%, and 90.0% within keys and fixes.

| Variant | 72 h | Never addressed to the new zone |
|---|---|---|
| Updates with a receipt's weight | 74.4 | 7.5 |
| A sender always knows the recipient's zones | 78.6 | 3.7 |
| Every phone has every key | 77.9 | 6.8 |
| Both | 81.9 | 3.4 |
| **The first update of a move has a message's weight: built** | 75.1 | |
| The same, and a second zone after 3 h beyond the adjoining zones | 75.2 | |
| The same, and one after any stay of 7 h, as in 0.4.0 | 74.7 | |

On two further maps that weight gains 0.5 and 1.0. On `highlands` it costs 0.15, which the model overstates: it scales down an update's bytes for the sample, but not its offers.

**Why location records gained nothing.** A record changes how the news travels, and the loss is in when it can start and what follows. A phone knows of its move only after the first night. The news then
needs a day or two to reach a contact, and the re-sent message as long again, within the first 72 h. Even instant knowledge gains only 4 points, because half of the misaddressed messages were written
before the move. And a mover has no key of a distant zone until it enrolls again, after two nights, so it can fetch nothing there. Forwarding by the old zone has the same round trip, and was not built.
With the fitted rules, two samples of this map give 42.8/80.4 with texts, at 10.7 minutes. What would help further is for owners to state their trips, and to enroll on arrival.

## Couriers

The replay had ranked phones by the distance between their nearest sites, which favours a phone between two sites. It now counts visits to zones whose key a phone lacks.
A real phone suggests a courier's code after 10 such visits, to zones that it has entered at least three times. After a week on two maps, 121 and 124 of 40,000 phones do.
Of those, 101 and 94 are among the replay's 130, and 101 and 110 have crossed a district border at least four times.

## Costs

A claim names up to three far ends of trips, where it named one next zone. The [threat model](../docs/threat-model.md#what-still-leaks) states that leak.
The constants were fitted for Bluetooth and 128 MB.

## Real nodes

`highlands` 1, seed 1, with `--hardware android`, random bytes and no equipment. One run each.

| Commit | All | Same village | Same district | Other | Airtime |
|---|---|---|---|---|---|
| c347a28d: the rules of 0.4.0 | 48.7/83.8 | 97.7 | 90.8 | 42.2 | 9.73 |
| e2436501: renewal by zone size and whole trips, before the search and bundles | 49.6/86.8 | 97.4 | 93.1 | 53.3 | 9.16 |
| 31109351: the fitted constants, and bundles; not run apart | 50.8/89.5 | 98.5 | 95.5 | 59.6 | 9.64 |
| c144b63e: shorter offers, lighter local messages, whole weights from keyless visitors, no worthless copies; not run apart | 50.7/89.6 | 98.0 | 95.5 | 60.9 | 9.31 |
| **Changed inputs** | | | | | |
| 0e5f67b9: texts and 130 couriers, with the lower price for short messages | 53.7/94.3 | 98.9 | 97.3 | 79.0 | 8.67 |
| 31109351: texts, 130 couriers and 20 gateways | 59.5/97.7 | 99.0 | 97.4 | 95.5 | 7.76 |

The model had promised 90.1 and 63.4 on other maps. Texts without couriers were not run on real nodes.

The constants also hold on the scenario's own hardware, a packet radio and 2 to 32 MB. On `highlands` 0.02, which has one district, c347a28d gives 65.8/96.4 at 19.4 minutes of radio,
and the fitted rules 66.6/97.2 at 15.2. Stationary couriers have been measured only in the model.
