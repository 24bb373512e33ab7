# One zone: 32 copies

## Problem

On the SocioPatterns workplace trace (217 phones, no positions), `zoned` with 16 copies delivered less
than `baseline`. Percent within 24 h / 72 h, each change by itself:

| Run | Delivery | MB per phone and day |
|---|---|---|
| `baseline` | 30.8 / 56.2 | 0.18 |
| `zoned`, 16 copies | 29.7 / 54.0 | 0.17 |
| 64 address tests per channel | 29.7 / 53.8 | 0.17 |
| No receipts or re-sends | 29.8 / 53.3 | 0.16 |
| No privacy rules (`privacy_delay_seconds=0`) | 30.7 / 57.5 | 0.15 |
| Requests of 8 entries | 30.3 / 56.2 | 0.33 |
| Larger requests after a long gap between encounters (on a base of 2 entries, not 3) | 29.5 / 54.0 | 0.17 |
| 24 copies | 32.4 / 59.8 | 0.22 |
| 32 copies | 34.0 / 62.2 | 0.27 |

## Choice

The loss is the price of requests of a fixed size: encounters are rare here, and one often has more to
deliver than a request holds. Copies buy it back more cheaply than larger requests do. With one zone every
message is local, so it starts with `local_copies`, as it would in a larger network.
