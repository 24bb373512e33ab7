# Receipts and re-sends

## Problem

Every envelope is transferred dozens of times, and a phone has 2 MB a day. Receipts and re-sends compete with
messages for that airtime. A round trip to another area takes longer than a message lives.

## Options

`valleys`, scale 0.2, seed 1, 2.1 million messages, one run each. Each row changes one setting of the first.

| Option | 24 h | 72 h | Same village, 72 h | MB per phone-day | Receipts | Re-sends |
|---|---|---|---|---|---|---|
| Receipt after 4 h, re-send after 1.5 round trips | 63.0 | 96.7 | 99.2 | 1.99 | 527,000 | 328,000 |
| Re-send after 0.8 round trips | 61.8 | 96.6 | 99.3 | 2.23 | 599,000 | 1,049,000 |
| No re-send on a timeout | 63.5 | 96.6 | 98.6 | 1.90 | 490,000 | 16,000 |
| Receipt after 12 h | 63.4 | 96.8 | 99.1 | 1.92 | 349,000 | 162,000 |
| No receipts, re-sends or zone updates | 64.4 | 97.2 | 98.9 | 1.83 | 0 | 0 |

The guess that re-sends raise delivery was wrong. They add half a point within a village and take as much from
far messages. Most answer a late receipt, not a lost message.

## Choice

Receipts after 8 h on average, and re-sends after 2.5 round trips. This point lies between the measured rows
and was not measured alone. Receipts cost half a point, and users need them. The timeout stays because these
scenarios lack its real cases: a destroyed first carrier, a full inbox, or a lost run of addresses.

An acknowledgment is 32 bits of the message ID, so 18 fit in the smallest envelope and most messages carry some
in their padding. Bitmaps of indexes would be smaller, but an undetected rollback repeats indexes and would mark
the wrong message as delivered.
