# Announcements: paged, budgeted, newest first

## Problem

The baseline announces everything in one binary fuse filter, which is useless until its last byte has
arrived. A box with 60,000 envelopes needs 633 packets, about 60 s of radio, so a 30 s pass delivers
nothing at all (`AnnouncementBenchmark`: 0.0% in all three patterns). On phones, announcements were 60%
of the baseline's bytes.

## Options

Replay figures are for `valleys`, scale 0.05, seed 1, as percent within 24 h / 72 h. Repeated runs differ
by about 0.3 points. Each pair was measured on one commit; the router changed between pairs.

| Option | Result | Kept |
|---|---|---|
| Golomb-Rice pages, newest first, 140-packet budget, 4 age bands | 100% at a pass every 8 h, 97% in 4 passes after 3 days away, 86% with 10 s passes | yes |
| Phone budget of 512 entries, against 1,024 | 64.4 / 95.1 against 65.9 / 96.0; 1.36 MB against 1.49 MB | no |
| Requests of 10 (phone) and 12 (box), against 3 and 4 | 65.7 / 95.7 against 65.9 / 96.0; 2.03 MB against 1.49 MB | no |
| Pages of 1,024 entries against 256, and 20 value bits against 21 | 11.6 bits an entry against 14.6, by calculation | yes |
| Deposit envelopes up to 36 h old, against 12 h | 72.7 / 98.4 against 72.7 / 98.2; "not fetched" 0.51% against 0.70%; 0.01 MB more | yes |

A wrong guess: the fixed request size looked like the likely cause of the 3% of messages that reached
their zone and were not fetched. Tripling it changed nothing. The cause was too few copies in the zone,
which the router now restores on arrival (0.7% left).

The design's pages were one packet each. But a request has to cover about 1,000 entries to hide its
matches among decoys, so nothing acts on a smaller page, and a page four times as large saves 2 bits an
entry.

Not built: a "recent arrivals only" band for a phone that passed a few hours ago. It would save about
0.1 MB a day by estimate, but tells the box when the phone last met a box.

## Requests against a fuse filter

A fuse filter's entries cannot be listed, so a baseline phone cannot pick a decoy among them. A baseline
request names a hash prefix of log2(n) bits instead, which about one envelope has; a decoy is a random
prefix.

## A fault found by the P4 test

Padding entries first came straight from the random source. Two clones of a disk with the same random
sequence then shared their padding, and the clone case of `UnlinkabilityTest` failed. Padding is now
random addresses, hashed under the salt like the rest.
