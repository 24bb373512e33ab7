# A relay as a log of opaque blocks

## Problem

In release 0.2.0 a phone answered a relay's questions about its store, and every cap on that had a way around it.
A town's relay also has 7,700 visits a week, which ran one after the other and bounded every parallel replay.

## Options

| Design | For | Against |
|---|---|---|
| Envelopes wrapped one by one, with tags, an inventory and a cursor (c1cafcf) | 6.7 GB of wrapped items on `highlands` 0.02. A 30 s radio encounter reaches back 10,000 envelopes | A relay can probe a phone |
| Fixed uploads of encrypted blocks with encrypted indexes (997204d) | What a phone sends is independent of its store. Visits can run at once on a frozen log (7a94e04) | 27.7 GB of blocks, since a returning phone gets the same ones again. Radio reaches back 5,000 envelopes |
| The same with a quarter of the stream and upload on Wi-Fi | 8.8 GB, and 11% less CPU | 1.6 points less within 72 h, and 2.7 within 24 h ([runs](encounter-cost.md)) |

## Choice

The block log with the full stream. The guess that the end of a stream is nearly useless was wrong.
Peers are anonymous, so space and streams are shared between half hours, and a flood takes only a part of either.
`scripts/check-removed-rules '^relay'` removes one rule of the link at a time, and expects a test to fail.
