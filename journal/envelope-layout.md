# Envelope layout

## Problem

Phones' storage limits delivery, and release 0.1.0 spent 189 bytes on a mean text of 103.5. Its largest class was full,
with ordering, key updates and lists still to come.

## What each cut saves

`models/size_classes.py` on the text lengths of `highlands` (scale 0.1, seed 1) and `valleys` (0.3, seed 6), equally
weighted. Each row refits the classes. The figures are computed for a first send with a 2-byte sequence number, without
re-sends, acknowledgments or key shares.

| Change | Overhead | Mean bytes | Saved |
|---|---|---|---|
| Release 0.1.0, three classes | 49 | 189.1 | |
| Eight classes: one for receipts, one for signed texts | 49 | 167.9 | 21.2 |
| The expiry counts from 2025, and shares the first byte | 48 | 166.9 | 1.0 |
| The sealing time is 14 bits before the header's expiry | 46 | 164.9 | 2.0 |
| The kind shares those 2 bytes | 45 | 163.9 | 1.0 |
| Zones, previous count and acknowledgment count move into padding | 40 | 158.9 | 5.0 |
| The ID derives from a sequence number | 34 | 152.7 | 6.2 |
| The classes in use, which allow a 3-byte number for the longest text | 34 | 152.9 | -0.2 |

A receipt fell from 112 to 45 bytes. Vaccines cost no byte: the address is the hash of the old address, zone and epoch.

## Rejected

| Option | Bytes | Why not |
|---|---|---|
| An 8-byte tag | 8.5 | Libraries offer it only in modes that a repeated nonce breaks, and a rolled-back disk repeats one. |
| A 12-bit zone and a shorter expiry | 1 | It limits the network's size and lifetime. |
| A sequence number truncated to a byte | 1 | A lost burst makes it ambiguous. |
| Acknowledgments by sequence number | 2 each | A restored sender reuses numbers, and would show a false `delivered`. |
| Two envelopes for a long list message | | It needs reassembly, and both must arrive. The last class grew from 288 to 340 instead, which a re-sent 230-byte text also pays. |

## Direct slots

Fixed slots hide from an observer of lengths that two phones are contacts. The least exchange that delivers and
acknowledges has four slots, 464 bytes a side: 0.34 s of a 2,700 bytes/s encounter, against 0.04 s for the bare offers. It holds two
mean messages, and the rest travel as envelopes. The time that a contact spends on a commit is not hidden.

A direct item names its envelope's index, so that the recipient can vaccinate it. The first version also named indexes of the early
chain on the final one. The simulator found, in about 1 run of 2,500, the vaccine of a message that was not written yet.
