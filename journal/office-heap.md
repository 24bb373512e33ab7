# The heap of an office

## Problem

An office whose 40,000 staff have used their cards must run in the default heap of a computer with 2 GB, 512 MiB, with 32 visitors at once. The goal was 256 MB.

**Method.** A daemon has a sheet of 40,000 in teams of 18, with supervisors and one list. Carriers bring 198 cards each, no notice is acknowledged, and then 32 phones link to it at once.
The figures are the live heap from a class histogram, in millions of bytes; the heap has 537. One run each. A walk of a heap dump charged each object to the field that first reaches it.

## Steps

| Build | After the roll-out | After the visitors |
|---|---|---|
| Before, with a larger heap and store | 887 | 980 |
| Before, without the list | 795 | 871 |
| Only [LM3](bugs/LM3.md)'s fix, without the list | 509 at 39,338 cards, then `OutOfMemoryError` | |
| Also [LM2](bugs/LM2.md)'s, and the first three rows below, with a larger heap | 512 | 540 |
| All, in the default heap | 442 | 462 |

The histograms miss the visitors' own arrays, which were 16 MB each while their links lasted. The smaller steps were measured together, so their gains are estimates from the dumps:

| Change | Gain, MB |
|---|---|
| Only the latest 1,024 devices keep the packets of an unsent bundle | Up to 25 |
| A short queue has no index by short ID | 5 |
| A used invitation has no lookahead and no markers beyond 8,192 channels; the ranking has spare capacity | 15 |
| A member with one fact has one singleton list | 20 |
| A log of up to four members has no hash maps | 13 |
| The logs of a device or a subject are a sorted array | 20 |
| A fact decodes its profile on demand | 20 |
| Rows share their villages, teams and lists; empty maps and arrays are shared | 15 |

**Wrong guess.** I expected the two causes that the tester had named to be enough. They left the office just over the limit without the list, and no further field held over 25 MB.

## What remains

The goal is missed. After a restart the heap is 398 MB: addresses 60, facts 85, keys and chains about 110, contacts and rows 50, sealed notices 30, all in about 190 small objects for each worker.
Reaching 256 MB needs idle channels and facts that stay in the store, which would also end [GR172](bugs/GR172.md).
A worker of this sheet takes about 10 kB, which is what a command reserves. So an office at the limit of its heap, 53,000 contacts, has no margin if all are in teams and lists.

The longest call during the roll-out was 3.4 s, a ranking of the addresses: see [LM5](bugs/LM5.md).
