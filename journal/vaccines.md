# Copies of delivered envelopes

## Problem

A third of a traveller's full encounter is already delivered, and in the model instant vaccines save a quarter of the airtime and gain a point. We looked for the part of that which a node can reach.
**It is small: a vaccine travels no faster than the copies that it follows.**

*Model* is [models/scale](models/scale) of 71f78463 at 40,000 phones, with [vaccines-model.patch](patches/vaccines-model.patch), on `highlands` and `survey` of seed 3 and `harvest` of seed 11. Delivery is its smooth share within 72 h.
Each cell is one run, unless it has two figures, which are two samples. A pair's noise is about 0.25 points, and 0.5% of the airtime. *Real* is real nodes on seed 7, one run each.

## The limit of 1 MB

With 200 kB a label held a day's vaccines, and 17.8% of the stores on real `highlands` were of envelopes that the phone had already seen delivered. `VaccineBudgetTest` fails at that limit.

| Real, 5 days, the scenario's own hardware; 200 kB, then 1 MB | Within 24 h | By the end | Radio, s a day | Heap, MB |
|---|---|---|---|---|
| `campaign` 0.02, phones of 1 to 8 MB | 66.64; 67.09 | 92.17; 92.32 | 598; 594 | 725; 724 |
| `highlands` 0.02, phones of 2 to 32 MB | 66.74; 66.93 | 93.31; 93.52 | 680; 677 | 1,009; 1,019 |

**1 MB is enough.** In the model, ten times the 36,000 vaccines change the airtime by -0.1% on `survey`, and by -0.3% on `highlands` at three times the load. Delivery moves by -0.2 and +0.15.

**Tracking** was measured on three days of `highlands` 0.02, with lying relays, cross-validated, and with both changes below. With `relay` keys, `active_tracking` is 0.056 against 0.076 without records, and `targeted_tracking` 0.027 against 0.022.
`marker_tracing` and `sender_recipient` equal their figures without records. On that map no trial lies outside the zones of one code, so the floors of `one_phone` were **not** tested, and nor was private travel.

## What the bytes are

Model, percent of all bytes (`kinds=1`).

| | `highlands` | `survey` |
|---|---|---|
| Delivered under 30 minutes ago, so the recipient still withholds its vaccine | 2.1 | 1.4 |
| Delivered; some phone in this zone has had the vaccine | 12.0 | 10.2 |
| Delivered; no phone here has | 11.9 | 14.0 |
| Another envelope has delivered its messages | 0.4 | 2.3 |
| Undelivered, and has been nearer to its destination | 22.3 | 22.5 |
| Undelivered otherwise | 18.7 | 15.8 |
| Among all those: dropped by the receiver, and taken again; already held, from a giver without the key | 0.7; 1.2 | 0.7; 2.0 |
| Relay streams; of that, held by the phone; kept by it | 8.6; 6.2; 0.9 | 6.3; 4.4; 0.8 |

Real nodes have traffic that the model lacks. [copy-oracle.patch](patches/copy-oracle.patch) counts it, on 71f78463.

| Real, percent of the copies between residents | `survey` 0.02, 5 days |
|---|---|
| Messages; of their bytes, already delivered | 73; 48 |
| Zone updates; searches after a move; count markers; receipts | 7.5; 7.1; 6.6; 6.2 |

**Re-sends were a wrong guess.** After the replay's daily restart, a sender takes no vaccine for a receipt, so we expected many needless ones. But of 1,000 re-sends on `survey` 0.05, 5 are sealed by a sender that has the vaccine.
For another 310 it exists elsewhere. On `highlands` 0.02, re-sends are under 1% of the copies.

## The bound

`causal=1` floods every vaccine over every link that keys and fixes allow, to holders and others, at no cost in bytes. No protocol can do better.

| | Airtime | Delivery |
|---|---|---|
| `highlands`: every holder in the destination zone knows after 30 minutes | -11.5% | +0.35 |
| `highlands`: free flooding; only within the destination zone | **-8%**; -4% | +0.1; 0 |
| `harvest`: free flooding | **-6%** | +0.7 |
| For scale, 1.6 times the price: `highlands`; `harvest` | -9%; -10% | -0.45; -0.8 |

The first sample's baseline on `highlands` is probably 0.2 too high: nearly every variant lies that far below it. The differences in this file are not corrected for that.

## Built

**Holders exchange hints.** A hint moved only with a new copy, so a traveller that came back from the next zone told nobody. It acts as a vaccine that starts hours earlier, from many phones, and that only lowers a value.
An offer now states the entries that have been nearer, in eighths of the hint here, and the answer corrects those of which the peer knows more. A round's first offer keeps its fixed length, and has none.
[The first study](value-function.md) had the same gain at no cost in bytes, and left it out. Rice lists cost 0.2 to 0.4% of the bytes.

| Model | Airtime | Delivery |
|---|---|---|
| `highlands`, exact hints: both directions; answers only; offers only | -4.7%; -3.4%; -2.9% | -0.25; -0.2; -0.5 |
| In eighths, both directions: `highlands`, second sample; `survey`; `harvest`, two samples | -2.3%; -3.0%; -3.1%, -2.9% | +0.1; +0.05; +0.1, +0.3 |
| **As built,** in eighths and from answers only: `harvest` | -2.4% | +0.2 |

The first version also applied the offered levels. A reading of the compact offers ([OF1](bugs/OF1.md)) showed what neither the model nor a small map can show: a 24-bit value matches falsely about once in 200 offerings to a large store, and holders spread the wrong hint.
So only answers apply, and each has 12 further bits of the hash.

It lets a lying resident lower more values than before, since honest holders repeat the lie. An author's own copy takes hints like any other, or a peer could test for authorship.

**A relay's stream skips what a phone has brought.** The phone looked only at its `local` label, a rule from the time when a `worker` link saw that label. So it stored a `private` copy again, with a new weight and no hint, and likewise the envelope of a `private` vaccine.
On real `survey` 0.02 these were 45% and 5% of what phones kept from streams. In the model, which had never done this, adding it costs 0.7% of the airtime on `harvest` (both samples), and changes delivery by -0.6 and +0.2.
No link can tell the difference: a resident's offers were always answered from both labels.

**On real nodes, both save what the model says, and may cost delivery.** These runs have the first version of the hints.

| Real, `--hardware android` | Airtime | Stores | Delivered by the end |
|---|---|---|---|
| `harvest` 0.02, 6 days, before; with another seed of the replay | 297.5 s; 298.5 s | 69.1; 69.3 million | 93.93; 93.77 |
| Hints | -2.5% | -3.2% | 93.71 |
| The stream's rule | -0.7% | -2.3% | 93.76 |
| Both | -2.9% | -5.0% | 93.61 |
| `survey` 0.05, day 4 from a checkpoint, both | -2.8% | -4.4% | 53.13 to 53.01 |

Each loss is about as large as the difference between two seeds, but all four have one sign. We kept the changes for the model's figures at full size, where links fill. A loss of up to 0.2 points on small maps is not ruled out.

## What failed

All in the model.

| Idea | Map | Airtime | Delivery |
|---|---|---|---|
| A phone offers each fresh vaccine for this zone until four peers have had it, and any phone stores it | `highlands` | -1.2% | -0.3 |
| It offers every fresh vaccine until six peers have lacked its envelope | `highlands` | +1.3% | -0.2 |
| Uploads have 600 fresh vaccines, and a phone keeps every streamed one | `highlands` | -1.1% | -0.3 |
| An offer that finds a vaccine counts six times as much, against hints alone | `harvest` | 0 | -0.4 |
| Hints in relay blocks | `highlands` | -0.5% | -0.3 |
| Half of the stream | `highlands` | -2% | -0.6 |
| An author waits 2 h if it has met the recipient in the last 2 h, which is 3% of the messages | `highlands` | 0 | -0.2 |
| Four times the price between phones that met in the last 4 h | `highlands` | -0.6% | 0 |
| A renewed copy that finds its envelope already here keeps a tenth of its weight | `highlands` | -2.2% | -0.25 |

**Expected progress looked like the answer, and was not.** A giver lowers the hint by 0.7 of the progress that a traveller's headings promise, and the exchange tells the zone, so the next traveller takes other envelopes.
We built it ([expected-hints.patch](patches/expected-hints.patch)) after a dozen runs on `highlands` alone. Where workers move, it loses as much as a higher price. Probably a mover's heading for home is often wrong, and a copy that is "behind" is what reaches a recipient who has left its zone.

| With the exchange; airtime and delivery | `highlands` | `survey` | `harvest` |
|---|---|---|---|
| Expected progress, and a discount of 0.5 that halves every 8 steps | -15%, -0.3 | -18%, -1.0 | -19%, -1.5 |
| Expected progress alone | -8%, -0.25 | -9%, -0.4 | -10%, -0.8 |
| Only for residents' trips, with a discount from 0.5 to 0.2 | -8%, -0.3; -8%, +0.1 | -9%, -0.15 | -9%, -0.85; -9%, +0.35 |

## What stands in the way

- Free flooding of vaccines is worth 6 to 8% of the airtime, and the two ways to pay for a part of it that we tried cost about what they saved.
- On real `survey` 0.02, a phone already holds 85% of the envelope bytes that a relay streams to it. To skip them, it would have to show the relay what it holds, which [the link's invariant](../docs/protocol/relay.md) forbids.
