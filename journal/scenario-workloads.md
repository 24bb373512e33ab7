# Workloads and their reader

## Problem

The reference generator is regular: fixed routes, half-hour slots, one encounter at a time, a box in
every village, and everyone home at night. A router tuned on it can learn the generator instead of the
job. The replay also has to read 1 GB of CSV without becoming the bottleneck.

## Workloads

The five reference profiles keep their exact bytes, because published figures depend on them. All five
were compared with the reference generator's files at scale 0.2, and a test pins the checksum of `surge`.

The three new profiles share no map, movement or traffic code with them. Each breaks other assumptions:

| Profile | Assumption that it breaks | Encounters at scale 0.2, seed 1 | Of them with a box | Zones |
|---|---|---|---|---|
| `explorers` | Routes repeat; workers sleep at home | 2.86 million | 309,000 | 32 |
| `herders` | Residents of a zone meet each other and the box | 2.40 million | 103,000 | 22 |
| `camps` | Nights are quiet; routes stay open; traffic is even | 3.00 million | 248,000 | 28 |

Unlimited flooding delivered all 2,048 sampled messages within 72 h on each, so what a router loses
there is its own loss.

## Reader

Options were a parser written for digits only, and FastCSV. FastCSV streamed the encounters and messages
of `valleys` at scale 1 in 10.6 s on one shared core, with validation. That is under 0.1% of the replay's
CPU time, so no parser was written.

## Flooding bound

One search per message would read the trace 2,048 times. Instead each node has one bit per sampled message,
and one pass combines them at each encounter, and across encounters that are still open. On `valleys` at
scale 1 it gives 83% within 24 h (99, 95 and 46 by range); the abstract routing model, on all messages, gave
84% (99, 95 and 48).

## Failure causes

Workers cannot agree on a sample of messages without communication, since only the sender knows which
address belongs to which message. They sample by address instead. The price is that a cause describes a
message's first envelope, and not its re-sends.
