# The bytes of offers, queries and direct slots

## Problem

At full size, offers and answers were 13% of all bytes in 0.5.0, queries and announcements 5.4%, and direct slots 4%. The goal was to halve them.
**It was missed:** offers fell by a third, and the other two stay as they were. Copies became 2% shorter. [offer-matching.md](offer-matching.md) has the CPU time.

All runs are real nodes with `--hardware android`, on maps of scale 0.02 and seed 7, resumed at 72 h: `highlands` to 92 h, and `survey` with `--load 3` to 82 h. Each figure is one run.

## Where the bytes went

| For each side of a round | `highlands` | `survey` x 3 |
|---|---|---|
| Rounds that are not their link's first | 4.8% | 5.9% |
| Rounds on `worker` links | 0.7% | 0.4% |
| Offered entries; of which the peer had already offered in that round | 1,800; 19% | 4,800; 14% |
| Offers and answers, kB | 6.2 | 17.0 |
| Query; direct slots, kB | 2.2; 1.9 | 2.2; 1.9 |
| Copies, kB | 19 | 58 |

**The wrong guess** was that later rounds repeat much: a Bluetooth link ends once it is idle, so nearly all bytes are in first rounds between residents.
On `survey`, a round has 9 offers. Of their entries 8.4% are wanted, 2.9% vaccinated and 0.02% padding.

| Bits for an entry, `survey` | 0.5.0 | Entropy | Now |
|---|---|---|---|
| Value | 18.4 | 16.4 at 24 bits | 16.5 |
| Share | 8 | 4.3; 3.5 in whole octaves | about 4 |
| Answer | 2 | 1.0 | about 1 |

**The limit.** Naming 500 of a receiver's 92,000 addresses takes 9 bits each, and the other 7.5 bits of a value keep a copy that it lacks from matching one of them. So an entry needs about 21 bits, and only fewer entries can gain more.

## Built

| `highlands` | Offers, MB | All bytes, MB | Within 24 h; by the end |
|---|---|---|---|
| Before | 626 | 3,887 | 55.41; 65.54 |
| Compact offers and answers | 491 (-22%) | 3,748 | 55.41; 65.57 |
| And no offer of what the peer has offered | 426 (-13%) | 3,691 (-5.0%) | 55.37; 65.53 |
| `survey` x 3: before; with both | 509; 348 | 2,704; 2,585 (-4.4%) | 25.85; 27.41, and 25.83; 27.37 |

- **A round's first offer keeps its format.** It has a fixed length, and the heaviest copies. A false match would move a third of such a weight to another copy, and could tell an author that a relay has its envelope.
- **24 bits for every peer.** A width that follows the receiver's store would save one more bit on average, but the length of a full offer would then show an observer the size of that store.
- **Shares are indexes into a table, by frequency.** A Rice code of those comes within half a bit of the entropy, at 2 ns each. An adaptive arithmetic coder would take an estimated 30.
- **An observer** could tell from a full offer how far its weights spread. So the most entries are lowered at random, by more than that effect. An answer's length shows what the copies after it show anyway.
- **A copy that the peer has offered** is not offered back, also to 0.5.0. Its weight then moves one way only, as it did for the other 85%.
- **Copies** have 7 bytes that routing reads, which vary little within a record. Columns with a minimum and a width took the bytes for each stored copy from 165.4 to 161.9 on `survey` x 3, and its delivery went from 25.81; 27.37 to 25.88; 27.47.
  A map with 150 zones should gain about 2.6 bytes (calculated). A record of under 16 copies stays as it was, since its length would show how far their headers differ.
- **An extended query** has the same bits as the offers, [to save CPU time](offer-matching.md#release-060). So the offers omit its addresses. The first version omitted its values, and `CustodyTest` met the one copy in 65,000 that this withheld.

**A false match costs more than a missed copy,** which I had assumed to be all: [OF1](bugs/OF1.md). The figures above are from before that fix.
It never releases a gateway's custody, which only an exit's confirmation does, and the next round has another salt.

Daemons of 0.5.0 and 0.6.0, enrolled, with 5,000 copies each of which 4,000 were common, ended with all 6,000 and no protocol error, whichever dialed.

## Not kept

| Idea | Gain | Why not |
|---|---|---|
| [A query of 640 values](patches/shorter-query.patch) on fast links | 2.2% of the bytes on this small map; delivery 55.34 and 65.49 | Of ordinary phones' fetches, 5% were beyond the first 384 values and 1.2% beyond 576. But these maps have no phone with 50 to 200 channels. By extrapolation such a phone would fetch a sixth less in a round, or need whole announcements of 40 kB and more |
| [Four direct slots](patches/short-first-round-slots.patch), not nine, in two residents' first round | 692 of 1,878 bytes (calculated). The other five carry something in 0.13% of rounds | An invitation no longer completes on one Bluetooth link; the patch has the failing test. A second round only for those who need it would show that they are contacts |
| No padding in a slot while copies are waiting | Most of the slots' bytes | The total length would depend on what the slots carry |
| A query of 21-bit values, then 5 more bits for each match | 470 of 2,240 bytes (calculated) | The second list must be padded to hide the holder's size, and costs a round trip |
| Shorter values in the query alone | None: at 25 bits the false replies cost what the bit saves | |
| Set reconciliation | Not built | Its cost follows the difference of whole stores, which exceeds a round's entries, and it moves no weight |
| No share before a copy | 0.4% of the bytes (calculated) | The receiver would have to keep every wanted entry, and hash each copy |
