# The privacy attacks

## Problem

A defence that is measured with a weak attack looks good. Each attack has to reach a control, and is written from the wire format,
not from the defences' assumptions. The first attacks (at 5b57290) opened one link per visit, and missed both of the probes that
broke that protocol: a second link that shows who requests twice, and a merge that shows who holds a planted envelope.

## Design

A lying relay replaces its node. It spends the visit's airtime on links to the phone, one after another, and on a Wi-Fi visit it also
uses the radio. Nothing but those links' plaintext reaches the features.

| Attack | Keys | How |
|---|---|---|
| Empty inventory | none | The phone uploads all that is worth it. The histogram over size class and expiry, less the block's mean, is a fingerprint. A slow link shows the 180 most valuable copies. |
| Repeated announcement | none on a slow link; the zone's on any | Announces the zone's envelopes on two links and never replies. What is requested twice is no decoy. |
| Vaccine inventory | none | Lists the zone's envelopes, to see who first has each vaccine. |
| Header markers | none, or the worker key | Streams real items, or plants new ones, with a few random outer headers. |
| Echo, suppression | none | Streams a phone its own uploads: half of the header cells, or for a target all of them and the relay's whole cache. |
| Plain envelopes | none | The relay's own envelopes, in the rarest size class, on four links. |
| Cookie | worker key | Hands off 8 of 192 known envelopes with count 1 and the least weight, so that they are neither evicted nor offered. The answer to an offer reads them back: this protocol's merge oracle. |
| Tracer | worker key | Three heavy envelopes, which other phones then announce or offer. |
| Heavy copies, handoffs, claims | worker key | Claims to be a gateway, and takes the 64 heaviest copies. |
| Envelope with its vaccine | the zone's | A recipient keeps its local copy, while others delete theirs. |

The attacks with the worker key are tried without it too, so a phone that answered an unproved peer would show in the figures.

Gradient-boosted trees with a softmax loss weigh the features. Fixed weights would need tuning after each change of a defence.

Relays pool their logs only after the run. Live sharing would make the result depend on the order of the engine's threads. The cookie
and the tracers avoid the need, since every relay can compute their addresses. `sender_recipient` is weaker for it: a relay announces only
what it has seen itself.

A cookie or header code goes to every phone, so that one run serves all metrics. That has a price: markers hide each other. With plain envelopes for
every phone, the rarest size class rose from 1% to 21% of all uploads and marked nobody. So only a third of the phones are targets.

## What leaked, with `relay` keys

All cross-validated, one run each, with 2,000 phones of `valleys` (seed 1, cut to 2 or 3 days) unless stated. "Wi-Fi" is that scenario with 85% of
the relay visits moved to Wi-Fi and phones of 2 MB, like `highlands`, which has too few travellers at a small scale (111 trials at 0.03).

| Protocol | Scenario | `active_tracking` | Without records |
|---|---|---|---|
| fff42ff: streamed copies are uploaded | `highlands` 0.03 | 0.73 | 0.45 |
| 080acae: they are not | as generated | 0.149 | 0.120 |
| 080acae | Wi-Fi | 0.314 | 0.113 |
| 080acae, ignoring a streamed copy of a private envelope | Wi-Fi | 0.295 | 0.113 |

One group of features at a time, in the third row: the histogram and its total 0.274, the echo 0.183, counts 0.148, streamed markers 0.120.
The echo worked because a streamed copy replaced the private one, and was then never uploaded. c683e11 closed that, and limited plain
envelopes per phone instead of per link.

Wrong guess: markers were expected to be the main leak. It is the phone's own load, which an empty inventory makes it show: 5,000 uploads on Wi-Fi.
Fixes, from the last row's 0.295, against a floor of 0.163:

| Fix | How measured | `active_tracking` |
|---|---|---|
| A random quarter of the uploads | histograms rewritten in the log; counts unchanged | 0.275 |
| No expiry in the outer header | the same | 0.252 |
| Three size classes | the same | 0.237 |
| One size class | the same | 0.209 |
| No expiry and three size classes | the same | 0.199 |
| No expiry and one size class | the same | 0.164 |
| At most 2,500 uploads per link | replayed | 0.253 |
| At most 1,000 uploads per link | replayed | 0.208 |

None was adopted: each costs airtime or delivery, which was not measured, and none meets the floor. A limit must also hold per stay and site,
since a relay can list what it got and open another link. Untried: both a limit of a few hundred and a header without the expiry.

`sender_recipient` in the sender's zone (0.021 against 0.013) comes from who is the first to upload the most envelopes, which marks the busy phones:
those features alone give 0.019, and links through single envelopes 0.014.

## The attacks on 5b57290

These were fitted on an earlier period (`sender_recipient`: on other zones) of the same run.

### Rounds

All on `valleys` at scale 0.05, seed 1, cut to 3 days; 1,807 scored tracking trials, chance 0.025, interval
about ±0.02. Routing changed between some rows, so only neighbouring rows with the same defence compare exactly.

| Defence | Active attack | Success |
|---|---|---|
| `baseline` | 1: counts 1, 4 and 64 for this, adjoining and random zones; a claim for each adjoining zone in turn; accept one item per batch | 0.997 |
| Zoned, no hiding | 1 | 0.383 |
| | 1, with chains of plants over every link | 0.399 |
| | 1, with chains over the 3 strongest links | 0.388 |
| Utility routing, no hiding | 2: one single copy for each nearby zone, 3 of count 255; without chains | 0.479 |
| | 2, with chains | 0.488 |
| Fixed claims; imports hidden for 4 h | 2 | 0.328 |
| | 3: as 2, and plants are tested against the candidate's later visits | 0.356 |
| Fixed claims; imports never announced | 4: 6 plants of count 100, an announcement, and a claim to leave late | 0.320 |
| | 4, with a claim to leave at once | 0.322 |
| | 4, with the claim matched to the phone's | 0.328 |
| | 4, with 16 plants of count 100 and a claim to leave at once | 0.343 |

The final attack matches the claim and has 12 plants of count 100, which keeps its replay's memory lower.

- Attack 2 exploited a routing rule: a phone kept a single copy for its home zone, and announced it on its
  return. 27% of such plants were found on the right phone more than 2 h later, against 0.4% on another.
- Hiding imports for 4 h only postponed that. Visits within one zone link well (65-86% of single-copy plants
  are announced at the next visit), so attack 3 follows the candidate until it announces.
- With imports never announced, half of the split gain comes from a high-count plant that the same phone
  offers again, with the count that only the first holder can have. The phone's claim is next.
- Wrong guess: chains were expected to be the large gain. They add 0.01 to 0.03. Over every link they also took
  300 s instead of 22 s.
- Failure: 8 plants of count 255 with a life of 72 h filled a 2.5 GB heap with 2,000 nodes. That is a flooding
  weakness of the protocol, and the threat model lists it. Plants now live 30 h.

The passive attacks, on the same scenario:

| Design | `relay_tracking` | `sender_recipient` (664 trials, chance 0.006) |
|---|---|---|
| `baseline` | 0.995 | 0.027 |
| Zoned, `privacy_delay_seconds=0` | 0.118 | 0.273 |
| Zoned | 0.036 to 0.040 | 0.007 to 0.012 |
| Times, positions and visit counts alone | 0.041 | 0.006 |

### At scale 0.2

More training trials made the attacks stronger: on seed 7, `relay_tracking` is 0.074, `active_tracking` 0.40
and `sender_recipient` 2.3 times chance. The small scenario had suggested that the passive attack learns nothing
beyond timing, which was wrong.

- `relay_tracking`: timing alone gives 0.052, twice chance, so no protocol change can get below that. The
  largest other gains are the age band (visitors always ask for band 0) and the number and age of deposits.
- `sender_recipient`: 53% of the gain is the candidate's largest request, which grows with its channel count.
  The attack mostly guesses the zone's busiest phone; links through envelopes give under 10%.

### Against the second defences

[privacy-defences.md](privacy-defences.md) has the defences, and the scenarios of these figures.

| Improvement | Effect |
|---|---|
| The posing box always claims to stay, if the network passes imports undivided | `active_tracking` 0.22 to 0.26. Against divided imports it is weaker, 0.38 against 0.41, so the box reads the setting |
| Features: the zone in which a candidate's envelopes were last seen, and whether its claim points to the other box | 0.302 to 0.307, within the noise (in an independent tree learner) |
| 19 plants of count 25, not 12 of 100 and 8 of 1 | 0.27 against 0.30; not kept |
| Features: fetched envelopes that are recent, or that reached the box together; and 16,000 fitting trials | `sender_recipient` back at 3.1 times chance, which forced a stricter request rule |

The Wilson interval of `sender_recipient` is far too narrow. The attack mostly names one phone per zone, so a
run has tens of independent guesses, not thousands. Four runs with nearly the same request rule gave 0.0069 to 0.0107.
