# Weighted replication on real nodes

## Problem

The router of the tag `zoned-1` (commit b8f95e5) spends a fixed number of copies. On `highlands` it delivered 43% in 72 h, against a
flooding bound of 96%, and left Wi-Fi idle. [A model](replication-model.md) chose the rules of its successor. This entry has what the real
nodes showed. `routing.md`, `relay-as-mailbox.md`, `eviction.md`, `zone-size.md` and `one-zone.md` describe the old router.

## Method

    ./driftpost scenario generate --profile highlands --scale 0.1 --seed 1 --out h
    ./driftpost replay h --seed 1 --out r

Each row is one run with one change, of 301,160 messages. The experiments read constants from system properties; commit 080acae has
those hooks. Changes that should do nothing move the result by about 0.1, so a difference under 0.2 is not established.

| Version | 24 h | 72 h | Other area, 72 h |
|---|---|---|---|
| `baseline` | 27.7 | 34.9 | |
| 0.1.0 | 28.7 | 43.4 | 5.7 |
| A: the first port (fff42ff) | 40.8 | 74.9 | 41.0 |
| B: A without the displacement limit | 43.4 | 80.5 | 55.2 |
| C: simplified (080acae), with lower prices | 44.7 | 81.1 | 54.3 |
| The model, on the same scenario | 50.5 | 87.1 | 66.7 |
| Flooding | | 95.6 | 90.6 |

## The bottleneck that the model lacked

The design lets uploads displace an eighth of a relay's cache in an hour, so that one enrolled phone cannot flush it. A market town's
relay turns over faster than that, and so refused the rare envelopes that travellers had just brought. We first blamed the phones' storage
(64 MB gave +4.7). Lifting the limit gave +5.7. It now protects only the envelopes for the relay's own zone, for which the relay is
the mailbox. Protecting fresh transit envelopes as well cost 0.5.

## Each change by itself

Points within 72 h.

| From | Change | Points | Kept |
|---|---|---|---|
| A | No hub utility, offer back-off, authored boost or eviction memory, together | -1.8 | no |
| A | Relabelling a `private` copy that comes back, instead of storing it twice | -0.5 | no |
| A | The same, and vaccines that cross labels freely | -0.5 | no |
| A | Never uploading what a relay streamed | +0.5 | yes |
| A | No re-sends | -0.1 | no |
| A | Phones of 64 MB | +4.7 | the owner's choice |
| C | Uploading what a relay streamed | +0.5 | no: the relay could mark the phone |
| C | No hub utility | -0.7, 1.3 fewer radio minutes | no |
| C | Radio price 0.1, not 0.05 | -0.3, 2.6 fewer radio minutes | yes: `valleys` took 31.9 minutes at 0.05 |
| C | Announcements of 1.5 s; of 4.5 s | -0.4, 1.9 fewer minutes; +0.2, 1.9 more | no |
| C | Live items fill 94% of the cache, not 88% | +0.2 | 92% |
| C | `local` shares of 92% and 75% | +0.2 | 90% and 75% |
| C | Three times the address tests | +0.15 | no |
| C | A stream cursor that lapses after 1 h, not 12 h | -0.25 | no |
| C | 2 counted copies, not 4 | -0.15 | no |
| C | Streams of 8 MB; half the priority decay | 0.0; +0.1 | no |
| C | Admission factor 1.5, not 4 | -0.1 | no |
| C | Always dropping the `private` twin of a new `local` copy | -0.1 | no |
| C | Receipts at weight 0.02; relay vaccines at 0.15; twice the vaccine share | 0.0; -0.1; 0.0 | no |
| C | No throttling by the owner's limits | -0.1 | no |

Version C is on a plateau: no constant moves it by a point. Uploading before the stream on fast links, and saving a relay's eviction
memory, came after it, and were not measured by themselves.

The real nodes stay 6 points under the model. They pay for things that it omits: headers and wrapping, log compaction, two records of one
envelope, address windows, lost frames and delayed vaccines. We did not apportion the gap.

The limit on uploads, which [privacy](link-classes.md) required, came later still. No constant was tuned again under it.

## What limits the other profiles

- `valleys` and `sparse` at scale 1 lose nearly everything in transit between areas (4.8 and 10.4 points without the upload limit), although at
  scale 0.1 they deliver 99.9% and 98.8%. We tuned on small maps, whose routes are short. Weights on long routes are the next thing to examine.
- `harvest` and `herders` lose most in the destination zone (24.8 and 11.6 points): the recipient has moved, or meets too few others.
- `slow-radio` takes 40 radio minutes a day, against a limit of 30. Announcements are budgeted in seconds, so a slow link does not shorten them.
- On the workplace trace, `price_factor=0.01` reaches 77.4% against a bound of 83.4%, and longer announcements gain nothing.
- 1% couriers gain nothing on `highlands` 0.1. We did not find out why.

## Bytes

The [envelope](envelope-layout.md) shrank from a mean of 189 bytes to 153. A cache copy has no record header in the log, and 5 bytes of
state. The model values 30 bytes per copy at 0.5 points; the savings were not replayed one by one.

## Recipients who have moved, or live far from a relay

| Idea | Result | State |
|---|---|---|
| A second receiving zone, learned from one night or 7 h, and a home that moves after two nights | Not measured by itself | built |
| Cache copies of a zone's envelopes on every resident, with a hub utility for phones that pass the relay | +0.7 for the hub utility | built |
| One location record per worker that all contacts fetch, instead of an update to each | Model: +0.6, and +3.1 on `harvest` | not built |

## Departures from the design

- A copy is identified by its address alone. With a hash of the envelope as well, every index, offer and vaccine would grow.
- The two labels share no payload. Sharing would make the `local` budget depend on what is `private`.
- A phone's nearness to a relay comes from its own fixes, since a relay could otherwise set it, and read it back from offers.
- Phones do not remember evictions, which lost 0.3 in the model. Relays do.
