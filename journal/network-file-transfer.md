# Spreading a network file

## Problem

A file for 300 boxes has 3,511 bytes (17 blocks of 208), and one for 3,000 boxes 37,793 (182 blocks). Ten seconds of slow radio carry
about 25 frames, shared with deliveries. A transfer must therefore resume with other peers, and must not give a phone a value that a relay
can recognize at its next encounter.

## Options

The figures are calculated; only the last option was built.

| Option | Frames for n blocks | What links two encounters |
|---|---|---|
| Ask for an offset or a bitmap | n | The offset is where the previous relay stopped. |
| Ask for a random missing block | about n | Near the end, the few missing blocks are a fingerprint. |
| The sender starts at a random block | grows as n ln n: about 1,050 for 182 | Nothing |
| Random linear fountain code | n + 1.6 | Nothing |

A "stop" record was in the first design, and leaks too: the number of symbols that a phone still needed is n less what the previous relay
sent. The sender now always sends n + 8, which wastes part of one encounter per node and update.

## Choice

The fountain code. Gaussian elimination is about 40 lines, and its memory is the file plus n^2 bits. RaptorQ would decode faster, which
does not matter at 1,261 blocks or fewer.

Its cost is that a symbol cannot be verified alone: one false symbol spoils an attempt. The receiver then starts again and may request
twice more in the same encounter, so one long encounter with an honest peer suffices. Partial files are not stored on disk, since they would
compete with envelopes for space and a restart costs only the progress.

The serial number remains visible. Hiding it would mean sending symbols to every peer, needed or not.
