# Selection that costs what the peer lacks

## Problem

A round valuated a window of 8,192 copies of each label and up to 8,192 recent ones. Once the peer had wanted 48 older copies, it discarded that work and valuated the whole store.
That was 17% of a full-size `survey` on day 4, of which the whole passes were 10.5, and 16% of the encounters of `survey` 0.02 with `--load 3` (below: *triple load*).

A trace of one round in 20 at triple load, hours 72 to 82, seed 7, `--hardware android`:

| Pass | Share of the rounds | Candidates | Offered | Wanted |
|---|---|---|---|---|
| The window and the recent copies | 100% | 11,700 | 2,700 | 150 |
| The whole store, of 72,000 copies | 22% | 42,600 | 9,100 more | 1,170 |

**Roofline.** A round must read 16 bytes for each entry that it offers, and it sends only the wanted 400. It read 32,000 slots, and offered 5,000.
An offered entry costs both phones about nine times as much as a candidate, so a design that valuates less and offers more would lose.

## What predicts a wanted copy

Logarithmic loss of predicting each answer of the trace from the other answers of its round and group:

| Group | Loss |
|---|---|
| None: one share for all rounds | 0.263 |
| Age and back-off | 0.171 |
| Those and the value: the strata of 0.5.0 | 0.150 |
| Age, back-off and the label; the destination; the expiry; the relay flag | 0.164; 0.155; 0.156; 0.160 |
| Age, back-off and the block of 512 slots | **0.131** |

Slots are roughly in order of arrival, and copies that came in one stream or from one peer are lacked together.

## Designs, on recorded rounds

I recorded 980 rounds at triple load, with each copy's value and whether the peer held it, and ran each design on them, with a link of 110 to 660 kB. Cells are means for a round. Value is the sum over the sent copies.
A second set from `survey` 0.05 ranked the designs alike.

| Design | Slots read | Entries | Sent | Value |
|---|---|---|---|---|
| 0.5.0 | 32,400 | 4,950 | 356 | 168 |
| An exact choice: every copy in every round | 63,300 | 6,980 | 389 | 191 |
| Recent copies, a sample of 2,048, and the block of 1,024 slots around each wanted copy | 10,500 | 3,010 | 350 | 179 |
| The same, and (wanted / 100)^2 blocks in all: **built** | 17,400 | 3,790 | 349 | 186 |
| The same with 32 slots for each wanted copy in place of the square | 17,800 | 3,920 | 350 | 185 |

| In the 108 rounds whose peer lacks over 6,000 | Slots read | Value |
|---|---|---|
| 0.5.0 | 80,400 | 1,196 |
| An exact choice | 70,200 | 1,227 |
| Blocks of wanted copies only | 32,600 | 1,174 |
| Built | 65,500 | 1,213 |

**An exact choice would move only 2.6% more value through the full encounters,** because 0.5.0 already read the whole store there. Blocks alone lose 2% there, and 7% on the second set, so the square stays.

Smaller blocks find less: against 176 for 1,024 slots, 512 gave 166. Runs of 64 slots in the sample gave 170 against 180 for 16. Strata by age, label or the block's state gained nothing over three by back-off alone.

## The design

| Part | Rule |
|---|---|
| Strata | Stacks in one growing array, so candidates are added between offers with no sort, and no answer is discarded |
| Valuation | Every examined slot is valuated, and a table gives its stratum. A filter by weight passed so many that it saved nothing (1,105 samples with it, 1,066 without, and the same results) |
| Recent copies | A copy that three offers in a row found held is no longer recent. Such copies had been 34% of the entries, of which 2.5% were wanted |
| Admission | A block adds nothing to a stratum that has stopped paying, or below the level that would fill the round |
| Memory | At most 20,480 positions of 16 bytes. In a full queue a candidate replaces a worse one. The first version only stopped at 65,536, and 16 links then exhausted the heap of `FullPhoneHeapTest`. The second compacted the queue, which took 3.4% of the encounters' time |
| State between encounters | None beyond the existing bit for recency |

## Result

Real nodes from a checkpoint at 72 h to 96 h, old and new concurrently under async-profiler, on a shared EPYC at a load of 30 to 40. One pair each.

| | Triple load: before | After | `survey` 0.05: before | After |
|---|---|---|---|---|
| Samples in encounters | 59,200 | 47,200 | 87,100 | 70,700 |
| Of those, selection | 9,270 | 3,920 | 14,290 | 6,030 |
| Creating offers, answering them, and applying the answers | 15,700 | 10,500 | 19,200 | 13,500 |
| Delivered within 24 h; by the end, % | 48.12; 59.26 | 48.17; 59.38 | 42.82; 52.96 | 42.85; 53.03 |
| Airtime over the four days, minutes a day | 7.81 | 7.76 | 4.21 | 4.16 |

These runs did not yet interleave the sample's runs. A test then showed that a stratum can stop after six runs, and miss a cluster that the peer lacks.

| Later step, by itself | Measure | Before | After |
|---|---|---|---|
| No filter by weight, and strata from a table | Microbenchmark: the blocks of 1,024 wanted copies in a store of 150,000, the best 3% of 800 concurrent runs, us | 1,770 | 1,410 |
| Replacing candidates in place of compacting the queue | Selection's share of the encounters at triple load, % | 12.2 | 8.7 |
| The eviction of low values reads a copy's attributes once, without a branch on the relay flag | Not timed. Its valuation was 0.8% of the full-size profile | | |

## A shorter search among often-held copies

Most entries are copies that three offers in a row have found held. [often-held-price.patch](patches/often-held-price.patch) ends their strata at four times the lacked share.
**It is not built, because delivery falls,** although a price that spends the saved airtime might win that back. That was not run.

| Change against the built design | Within 72 h, or by the end | Airtime | CPU |
|---|---|---|---|
| Model, full size: `highlands`; two maps of `harvest`; two of `survey` | +0.08; -0.10, -0.06; -0.28, -0.35 | -5.6 to -6.8% | |
| Real nodes, triple load, hours 72 to 96, one run | -0.22 | -3% of four days, all in the last | A quarter fewer samples in offers and answers |
| Also half the entry cost in the other strata. Model, two maps of `survey`; real nodes | -0.18, +0.01; -0.10 | -4.4%; -1.3% of four days | |

Real runs of similar variants differ by about 0.1. With the patch, half the credit for the square gave +0.13, and twice the credit -0.02.

## What stands in the way

Selection is still 8.7% of the encounters at triple load. Two thirds of that are blocks, mostly of the rounds whose peer lacks thousands of copies, at about 14 ns a slot in the microbenchmark.
Those rounds must compare the values of the whole store to fill the link with the best copies, and no summary by page can say where they are. No run had two districts, or the full size.
The relay upload's selection (0.5% at full size) and the aging of weights (0.2%) are unchanged.

## What failed, or was not built

| Idea | Why not |
|---|---|
| Upper bounds of the value for each page (by reasoning) | Values mix 180 destinations, whose utilities differ a hundredfold from peer to peer, so every page has a high bound. Even the bound for each slot, by weight and destination, passes most copies |
| Candidates kept by destination and weight (by reasoning) | Each of 3,000 changes of weight in an encounter would move an entry, and touch two more cache lines. The order of arrival, which predicts the answers best, would be lost |
| Reusing a selection in later rounds of a link | Only 5% of the rounds are not a link's first |
| A stratum of often-held copies stops once the peer lacks under 4% | 40% fewer entries on the recorded rounds, and the same value. But the model at full size loses 0.12 (`highlands`), 0.44 (`harvest`) and 0.21 points (`survey`) within 72 h, for 8% less airtime. At 15% it loses 0.21, 0.86 and 0.51. Those entries also move weights and find vaccines |
| The same only for peers that are not about to leave | The model loses 0.18, 0.13 and 0.46, for 5% less airtime |
| A stratum's prior falls with the answers of its class, and the square needs twice the credit | A fifth fewer entries on the recorded rounds, but one real run lost 0.21 points |

**Wrong guess.** I expected lazy strata, filled by value, to be the gain. Rounds go down to the lightest levels, so the gain is in choosing slots by the answers, not by the value.
