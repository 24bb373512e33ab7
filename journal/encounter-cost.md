# The CPU cost of an encounter

## Problem

Release 0.2.0 scanned, hashed and sorted whole stores in every round. The goal was half its CPU on `highlands` 0.05, with delivery no lower.
**It was missed.** An encounter with nothing new no longer follows the store's size ([figures](../docs/performance.md#a-repeated-encounter)),
but on `highlands` 0.02 the new protocol sends 48 GB against 24, and stores 96 million envelopes against 58.

## Runs

Seed 1, scenario hardware, `--threads 4`, one run each on a shared AMD EPYC whose load varied from 5 to 36. All but c1cafcf's at 0.05 ran under a profiler.
Cells are milliseconds of CPU per encounter, and the percentages delivered within 24 h and 72 h. Each change is by itself.

| Version | Scale 0.02 | Scale 0.05 | Kept |
|---|---|---|---|
| c1cafcf | 2.71; 63.8; 95.0 | 3.03; 61.8; 89.9 | |
| a14871c: block log, queries, sampled offers | 3.58; 65.9; 96.5 | | |
| a14871c with 1 MB streams, uploads of 32 blocks, and indexes for twice the stream | 3.20; 63.2; 94.9 | 3.27; 60.8; 89.2 | No: delivery is below c1cafcf's |
| a14871c with one lookup per offered entry, wanted copies counted by level, and no yielding direction | 3.68; 66.1; 96.6 | 4.64; 62.3; 92.3 | Yes |

The single lookup took the handling of offers from 11-12% of the profile to 6.8%. The total shows no gain.

## Profile and roofline

async-profiler, a14871c, 40 s in the middle of the run at 0.02: simulated disks 17%, ciphers 14%, offers received 11%, garbage collection 8%,
selection 7%, saving state 4%, opening nodes 4%, queries 4%, X25519 4%. No single step is left to remove.

A mean encounter has one handshake (0.15 ms), 183 frames (two cipher calls of about 1 us each), 1,250 offered entries (two cache misses of 0.1 us
on each side) and 250 stored envelopes (about 1 us each). That estimate is 1.3 ms, a third of the measured cost, and about the goal itself.
Reaching the goal therefore needs less traffic: only 23% of the bytes are envelopes that the receiver lacked.
