# Text compression

## Problem

A text was 104 of a mean envelope's 150 bytes, and the links between districts are full. The model of the full size gave 3 points for texts at 0.4 of their size.
A message is short and arrives alone, so the coder cannot learn from it, or from earlier ones that may be lost. It needs a table that both ends already have.

All ratios are compressed bytes over plain bytes, on lines that trained no table: every fifth line of the English (205) and the Creole (191) relief messages
([source](../docs/protocol/text.md#tables)). The other four fifths, 72 and 65 kB, are the training data.

## The model

`models/text_models.py` computes the entropy under interpolated Kneser-Ney smoothing, without the coder's 1.6 bytes a text.

| Model | English | Creole | Creole with the English table | Sequences |
|---|---|---|---|---|
| Order 2 | 0.361 | 0.384 | 0.564 | 8,300 |
| Order 3 | 0.299 | 0.343 | 0.561 | 24,700 |
| Order 4 | 0.276 | 0.327 | 0.537 | 50,900 |
| Order 6 | 0.268 | 0.318 | 0.527 | 126,800 |
| Order 4, letter case coded apart | 0.270 | 0.311 | 0.520 | 41,800 |
| **The same, without sequences that occur once** | 0.274 | 0.316 | 0.525 | 20,800 |
| The same at order 5 | 0.268 | 0.309 | 0.515 | 29,700 |
| Order 5, mixed with counts from the text itself | 0.269 | 0.299 | 0.488 | 29,700 |

Order 2 was the plan; order 4 saves a further 8 bytes a message. At an equal table size, order 5 is no better than order 4 (0.274 with 20,200 sequences).
Dropping what occurs once costs 0.005, halves the table, and keeps one person's name or number out of a file that every phone gets.
The text's own counts gain only on foreign text and on repetitions, and too much of them hurts: with escape counts of 100, 20, 8, 6 and 3, English rises from 0.297 to 0.340.
Logistic mixing of bits, as in PAQ, was not built. It takes eight steps a byte, and a 5% better ratio is under 2 bytes.

The table holds finished weights, not raw counts, so a better trainer needs no new format.

| Nodes | Bytes | English | Creole |
|---|---|---|---|
| 3,000 | 6,300 | 0.353 | 0.367 |
| 6,000 | 11,800 | 0.324 | 0.346 |
| 12,000 | 17,400 | 0.310 | 0.333 |
| 25,000 | 28,500 | 0.298 | 0.327 |

These and all later ratios are of the real coder, with its table number and rounding. An operator's table has at most 20,000 nodes.

## Languages without a sample

I expected an adaptive coder without a table to do for other alphabets. It reaches only 0.77-0.95 on 50 to 90 bytes, and an English table gains nothing on them.
The Universal Declaration of Human Rights has 10 kB in each of 500 languages. It is nothing like a message, yet a table from it alone codes the Creole messages to 0.48 and the English ones to 0.47.
So the built-in tables are 19 families from it, one of all its languages, and English and Creole.

| Text | Built-in tables | The English table | The general table |
|---|---|---|---|
| English, Creole messages | 0.293, 0.324 | 0.297, 0.509 | 0.537, 0.514 |
| Spanish, French, Indonesian | 0.46, 0.49, 0.47 | 0.59, 0.58, 0.59 | 0.53, 0.56, 0.52 |
| Nepali, Hindi, Bengali | 0.55, 0.52, 0.54 | 1.00 | 0.73, 0.68, 0.71 |
| Arabic, Russian, Thai | 0.57, 0.56, 0.60 | 0.99-1.00 | 0.76, 0.66, 0.86 |
| Turkish, which has no table; Chinese | 0.66; 0.86 | | |

Below the first row, the texts are up to 300 strings of Debian's program translations, as the app encodes them; no real messages in those languages were at hand. The last two columns are from prototypes of those tables.
A sample helps early: 30, 100 and 200 of the Turkish strings bring 100 others to 0.50, 0.43 and 0.39.
Families of up to 40,000 nodes gained 0.01 or less (Russian 0.02) over 12,000, and took a third more space.

## Cost

One core of a loaded server, for the English lines of 88 bytes:

| | First text, with loading | Compress | Decompress |
|---|---|---|---|
| `-XX:TieredStopAtLevel=1` | 32 ms of CPU | 0.22 ms | 0.15 ms |
| `-Xint`, as a bound for a slow phone | 107 ms | 11 ms | 9 ms |

In a batch of 20,000 to one contact, with the first of these options, a send takes 0.35 ms of CPU with compression and bundles, and took 0.10 ms without.

The tables are 413 kB of the jar. A text in ASCII loads 8 of them, about 1 MB of heap, once in a process; an operator's table belongs to the shared `NetworkFile`.
Coding a text under every table would cost 22 trials. An estimate from 40 bytes picks one, or two if they are close. Bytes that are no text skip the coder, which had been 3% of a replay of random bytes.

A table doubles an update of 300 villages, from 26 to 53 kB. In `update_spread.py` on `highlands` 0.05, 99.2% of the phones then have it after two days, against 99.3%; at 600 bytes/s, 96.6% against 99.0%.

## Which table a recipient has

| Option | Why not |
|---|---|
| The network file's serial number in each status | Two copies of the operator's directory can sign different tables under one number, and a text would then decode as another text. |
| A start time, as for keys | A phone that has missed the update reads nothing. |
| **An ID from the content, stated in spare padding** | Chosen. It costs 3 bytes a message, but none for the table of `network create`, which every member has. |

A re-send uses only tables that everyone has, so a wrong belief costs one timeout.

A length byte of 231 or more selects the table. An option for it would have cost 2 bytes, and an end symbol as much as the length.

[bundles.md](bundles.md) has the effect on real nodes.
