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

`models/scale/optimize.py` is an evolution strategy. Each pair of runs moves every constant up in one run and down in the other, on one map and sample. The score is the share within 72 h,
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

ABLATION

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

The large stores are those of travellers, so a cap evicts what matters most.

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

**Why location records gained nothing.** A record changes how the news travels, and the loss is in when it can start and what follows. A phone knows of its move only after the first night. The news then
needs a day or two to reach a contact, and the re-sent message as long again, within the first 72 h. Even instant knowledge gains only 4 points, because half of the misaddressed messages were written
before the move. And a mover has no key of a distant zone until it enrolls again, after two nights, so it can fetch nothing there. Forwarding by the old zone has the same round trip, and was not built.
What would help is for owners to state their trips, and to enroll on arrival.

## Costs

A claim names up to three far ends of trips, where it named one next zone. The [threat model](../docs/threat-model.md#what-still-leaks) states that leak.
The constants were fitted for Bluetooth and 128 MB.

REAL
