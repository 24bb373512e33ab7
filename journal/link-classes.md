# Link classes and the blind relay

## Problem

In 0.1.0 any holder of the network key could pose as a phone. A relay that did so named a sender's contact at 28 times chance, and followed a
chosen phone in 59% of trials. Each earlier defence (`privacy-defences.md`) closed one attack, and left the cause: a peer's role was its own claim.

## Decision

A peer proves a worker key or a zone key, or is treated as a relay. One table says what each class sees, and a relay sees only wrapped
items. [privacy-attacks.md](privacy-attacks.md) has the attacks and their results.

| Question | Options | Choice |
|---|---|---|
| Where the table is enforced | A check at each use; separate indexes | An index per label. A `worker` round is never given the `private` one, so a new rule cannot forget the check |
| The cache's store | The durable record log; its own files | Its own unsynced files with a checksum per write. A record's header and an fsync would cost more than a disposable copy is worth |
| Links between relays | Wrapped for both sites; none | None. A relay cannot wrap for another site |
| A relay's beacon | Keep it for phones without a fix; remove it | Removed. A beacon that starts a stay lets a relay reset or extend it |

## Markers that we missed at first

Each was found by the authors of the attacks or of the differential test, who had not written the defences.

| Marker | Effect | Fix |
|---|---|---|
| A relay streams items of chosen sizes and expiries, and the next relay sees them uploaded | `active_tracking` 0.73 against 0.45 without records | A streamed copy is never uploaded. It costs 0.5 points of delivery |
| A relay streams a phone's own uploads back, and the next relay sees them missing | +0.07 | A streamed copy that replaces a `private` one may still be uploaded |
| A relay opens many links, and hands over 4 of its own envelopes on each | Not measured | The limit is the phone's, not the link's |
| Upload order by value repeats the sequence of sizes | Not measured | Order by tag, within tiers |
| `private` counted copies shrank the space for `local` ones | The differential test failed | The `local` budget leaves space for their worst case |

## A phone's load is a fingerprint

We assumed that wrapping made uploads unlinkable. But a relay that lists nothing draws about 5,000 uploads over Wi-Fi, and their number, sizes
and expiries are much the same at the next relay. Emulated on one log, only a header with no expiry and a single size came near the limit
([privacy-attacks.md](privacy-attacks.md)); that would double a relay's bytes, and was not replayed. A limit on uploads hides the number, and
leaves only the most valuable envelopes, which are alike on most phones. It must hold per site, not per link.

`highlands`, seed 7: tracking at scale 0.2, where 0.320 succeeds without records and 0.370 is the limit; delivery in 72 h at scale 0.1.

| Uploads per site and day | `active_tracking` | All | Other districts |
|---|---|---|---|
| Unlimited | 0.658 | 81.3 | 58.8 |
| 1,000, on all links | 0.395 | 79.0 | 56.0 |
| 500, on fast links (the default) | 0.385 | 77.1 | 52.1 |
| 300, on all links | 0.362 | 74.5 | 47.1 |

The default was chosen from the other three rows, and so on the seed on which it is scored. Slow links are exempt, since a visit has time for
180 uploads, and `valleys` met the limit without a quota. Untried: giving back quota for envelopes that the relay proves to have kept, and a
header without the expiry together with a higher limit.
