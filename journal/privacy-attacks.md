# The privacy attacks

## Problem

A defence that is measured with a weak attack looks good. Each attack has to reach a control, and is written from the wire format,
not from the defences' assumptions. The first attacks (at 5b57290) opened one link per visit, and missed both of the probes that
broke that protocol: a second link that shows who requests twice, and a merge that shows who holds a planted envelope.

## Release 0.4.0

A peer without the zone key sees no carried copy ([K47](bugs/K47.md)), and offers are salted ([K52](bugs/K52.md)). Another model then read those fixes, and adapted the attack.

| What a peer with only the worker key tries | Result |
|---|---|
| Answers to its offers, acknowledgments, counts, vaccines, the claim, the lengths of lists | Constant. The echo and the reading of tracers were dropped; the cookie probe stays, and would show a relapse |
| Throttles | A worker link sees only the airtime of the stay |
| An isolated author's envelopes | Still readable. Their number and destination zones became features |
| Planting, and reading through a tunnel | A leak: [CA27](bugs/CA27.md). The attack keeps this probe |

[The threat model](../docs/threat-model.md) has the commands and the main figures: fitted on seed 1, scored on seed 11, one run each. The `relay` run precedes the quarantine and the
adapted attack, and the `one_phone` run precedes the release of quarantined copies on a move.

| Keys | Metric | Success / without records | Interval of the excess | Surest 5% | Trials, phones |
|---|---|---|---|---|---|
| `relay` | `active_tracking` | 0.164 / 0.127 | 0.010 to 0.069 | 0.39 | 2,678, 210 |
| `relay` | `targeted_tracking` | 0.160 / 0.143 | -0.033 to 0.072 | 0.20 | 729, 109 |
| `one_phone`, other zones | `active_tracking` | 0.164 / 0.123 | 0.011 to 0.073 | 0.41 | 1,570, 157 |
| `one_phone`, other zones | `targeted_tracking` | 0.110 / 0.110 | 0 | 0.19 | 419, 66 |
| `one_phone`, all zones | `active_tracking` | 0.330 / 0.127 | 0.143 to 0.259 | 0.89 | 2,678, 210 |
| `one_phone`, all zones | `targeted_tracking` | 0.366 / 0.143 | 0.091 to 0.368 | 0.97 | 729, 109 |
| `one_phone`, all zones | `marker_tracing` | 0.534 / 0.427 | 0.075 to 0.142 | 0.95 | 4,327, 587 |
| `one_phone`, all zones | `same_zone` | 0.063 / 0.024 | 0.030 to 0.048 | 0.19 | 2,663, 1,840 |
| `every_zone`, all phones | `active_tracking` | 0.738 / 0.127 | 0.548 to 0.673 | 0.99 | 2,678, 210 |
| `every_zone`, all phones | `targeted_tracking` | 0.835 / 0.143 | 0.606 to 0.767 | 1.00 | 729, 109 |
| `every_zone`, all phones | `marker_tracing` | 0.618 / 0.427 | 0.144 to 0.246 | 0.98 | 4,327, 587 |
| `every_zone`, all phones | `same_zone` | 0.118 / 0.024 | 0.082 to 0.107 | 0.67 | 2,663, 1,840 |
| `every_zone`, private travel | `active_tracking` | 0.344 / 0.108 | 0.146 to 0.326 | 0.68 | 783, 68 |
| `every_zone`, private travel | `targeted_tracking` | 0.655 / 0.089 | 0.324 to 0.732 | 0.44 | 180, 35 |

An excess of 0 means that the fit kept no tree that changes a guess. With `every_zone`, `targeted_tracking` exceeds its control of 0.5, and `sender_recipient` is about 40 times chance; `marker_tracing` still misses its control.
`AdversaryReplayTest` checks the controls on a small scenario, that of the tag read too; those on `baseline` were not repeated at scale.

## Release 0.3.0

The protocol of 74c6c8ee, with the attacks of 3a18810c. [The threat model](../docs/threat-model.md) has the commands: three days of `highlands` 0.1,
fitted on seed 1 and scored on seed 11, one run each, about 70 core-minutes. Each run's trials were saved, and the active `relay` and `one_phone`
rows, "other phones" and the ablations were scored from those files. A cell reads: success (95% interval; on the surest 5%) / without records.

| Keys | Metric | `android` | `scenario` | Chance | Times alone | Trials, phones |
|---|---|---|---|---|---|---|
| `relay` | `relay_tracking` | 0.146 (0.117-0.174; 0.27) / 0.127 | 0.135 (0.108-0.162; 0.28) / 0.120 | 0.057 | 0.116 | 2,678, 210 |
| `relay` | `active_tracking` | 0.178 (0.148-0.212; 0.42) / 0.127 | 0.182 (0.149-0.220; 0.37) / 0.120 | 0.057 | 0.116 | 2,678, 210 |
| `relay` | `targeted_tracking` | 0.171 (0.116-0.237; 0.39) / 0.143 | 0.149 (0.098-0.215; 0.14) / 0.124 | 0.060 | 0.135 | 729, 109 |
| `relay` | `marker_tracing` | 0.427 (0.369-0.487; 0.92) / 0.427 | 0.428 (0.369-0.487; 0.92) / 0.428 | 0.056 | 0.425 | 4,327, 587 |
| `relay` | `sender_recipient` | 0.013 (0.009-0.017; 0.00) / 0.018 | 0.015 (0.012-0.018; 0.00) / 0.018 | 0.005 | 0.005 | 3,624, 2,434 |
| `relay` | `same_zone` | 0.023 (0.017-0.029; 0.01) / 0.024 | 0.023 (0.018-0.029; 0.00) / 0.025 | 0.006 | 0.016 | 2,663, 1,840 |
| `one_phone`, all zones | `active_tracking` | 0.703 (0.656-0.752; 1.00) / 0.127 | 0.517 (0.460-0.571; 0.96) / 0.120 | 0.057 | 0.116 | 2,678, 210 |
| `one_phone`, all zones | `targeted_tracking` | 0.772 (0.659-0.871; 1.00) / 0.143 | 0.576 (0.477-0.686; 1.00) / 0.124 | 0.060 | 0.135 | 729, 109 |
| `one_phone`, all zones | `marker_tracing` | 0.556 (0.496-0.616; 0.94) / 0.427 | 0.539 (0.479-0.597; 0.95) / 0.428 | 0.056 | 0.425 | 4,327, 587 |
| `one_phone`, all zones | `sender_recipient` | 0.072 (0.063-0.080; 0.64) / 0.018 | 0.072 (0.064-0.081; 0.58) / 0.018 | 0.005 | 0.005 | 3,624, 2,434 |
| `one_phone`, all zones | `same_zone` | 0.059 (0.046-0.073; 0.44) / 0.024 | 0.070 (0.056-0.085; 0.41) / 0.025 | 0.006 | 0.016 | 2,663, 1,840 |
| `one_phone`, other zones | `active_tracking` | 0.611 (0.541-0.679; 0.99) / 0.123 | 0.397 (0.331-0.462; 0.78) / 0.128 | 0.064 |  | 1,570, 157 |
| `one_phone`, other zones | `targeted_tracking` | 0.632 (0.470-0.772; 1.00) / 0.110 | 0.465 (0.325-0.619; 0.95) / 0.131 | 0.069 |  | 419, 66 |
| `one_phone`, other zones | `marker_tracing` | 0.461 (0.397-0.527; 1.00) / 0.409 | 0.451 (0.389-0.514; 1.00) / 0.409 | 0.056 |  | 2,328, 328 |
| `one_phone`, other zones | `sender_recipient` | 0.067 (0.058-0.077; 0.60) / 0.023 | 0.074 (0.063-0.085; 0.59) / 0.023 | 0.005 |  | 2,312, 1,564 |
| `one_phone`, other zones | `same_zone` | 0.031 (0.023-0.039; 0.07) / 0.025 | 0.021 (0.014-0.029; 0.04) / 0.025 | 0.005 |  | 1,629, 1,168 |
| `every_zone`, private travel | `active_tracking` | 0.360 (0.270-0.459; 0.72) / 0.108 | 0.382 (0.287-0.478; 0.97) / 0.100 | 0.057 |  | 783, 68 |
| `every_zone`, private travel | `targeted_tracking` | 0.621 (0.464-0.738; 0.67) / 0.089 | 0.598 (0.387-0.740; 1.00) / 0.089 | 0.054 |  | 180, 35 |
| `every_zone`, private travel | `marker_tracing` | 0.385 (0.304-0.469; 0.97) / 0.394 | 0.391 (0.306-0.475; 0.96) / 0.394 | 0.056 |  | 1,324, 179 |
| `every_zone`, other phones | `active_tracking` | 0.875 (0.820-0.922; 0.97) / 0.122 | 0.872 (0.820-0.917; 1.00) / 0.118 | 0.057 | 0.112 | 1,895, 142 |
| `every_zone`, other phones | `targeted_tracking` | 0.923 (0.851-0.975; 1.00) / 0.128 | 0.925 (0.867-0.977; 1.00) / 0.112 | 0.062 | 0.131 | 549, 74 |
| `every_zone`, other phones | `marker_tracing` | 0.684 (0.629-0.743; 0.99) / 0.401 | 0.672 (0.617-0.733; 0.98) / 0.401 | 0.056 | 0.401 | 3,003, 408 |
| `every_zone`, all phones | `active_tracking` | 0.756 (0.688-0.822; 1.00) / 0.127 | 0.723 (0.657-0.788; 1.00) / 0.120 | 0.057 | 0.116 | 2,678, 210 |
| `every_zone`, all phones | `targeted_tracking` | 0.840 (0.768-0.904; 1.00) / 0.143 | 0.866 (0.805-0.913; 1.00) / 0.124 | 0.060 | 0.135 | 729, 109 |
| `every_zone`, all phones | `marker_tracing` | 0.595 (0.539-0.652; 0.97) / 0.427 | 0.601 (0.544-0.657; 0.97) / 0.428 | 0.056 | 0.425 | 4,327, 587 |
| `every_zone`, all phones | `sender_recipient` | 0.206 (0.193-0.220; 0.96) / 0.018 | 0.218 (0.204-0.232; 0.93) / 0.018 | 0.005 | 0.005 | 3,624, 2,434 |
| `every_zone`, all phones | `same_zone` | 0.096 (0.084-0.109; 0.57) / 0.024 | 0.106 (0.091-0.119; 0.48) / 0.025 | 0.006 | 0.016 | 2,663, 1,840 |

| Control | Required | `android`, `scenario` |
|---|---|---|
| `relay_tracking` on `baseline` (both seeds at scale 0.05; 741 trials of 72 phones) | 0.5 | 0.80, 0.82 |
| `active_tracking`, the same | 0.9 | 1.00, 1.00 |
| `targeted_tracking` with `every_zone` | 0.5 | 0.84, 0.87 |
| `sender_recipient` with `every_zone` | 10 times chance | about 40 times |
| `marker_tracing` with `every_zone`, phones without private travel | half the map's errors | **missed**: 53% and 55% remain |

With shuffled labels each attack is within 0.02 of chance. False beacons and slot exhaustion are not among the attacks.

### What leaks

`active_tracking` with one group of features at a time, `relay` keys:

| Features | `android` | `scenario` |
|---|---|---|
| None | 0.127 | 0.120 |
| All records of relay links, and a phone connected to itself | 0.127 | 0.121 |
| Overheard frames | 0.135 | 0.102 |
| Frames of the candidate's tunnelled links | 0.159 | 0.203 |
| Only their byte totals | 0.155 | 0.189 |
| Only their counts of bursts and short frames | 0.174 | 0.184 |

So the relay link's invariant holds, and the miss comes from how much a visitor exchanges with a phone that the relay connects it to.
Byte totals suffice, so padding frames would not close it. A subset beats the full attack, which shows that more fitting data would raise the figures.
The intervals of the excess are 0.022-0.084 and 0.032-0.095, around a floor of 0.05.

With a code, on `android`:

| Features | `one_phone`, other zones | The same without the echo | `every_zone`, private travel |
|---|---|---|---|
| None | 0.123 | 0.123 | 0.108 |
| Shared addresses and offer prefixes | 0.274 | 0.532 | 0.117 |
| Tracers | 0.241 | 0.481 | 0.201 |
| Cookie markers | 0.417 | 0.533, with their count | 0.197 |
| Counts of records, and the claim | 0.234 | 0.233 | 0.332 |
| Frames | 0.182 | | 0.299 |
| All | 0.611 | 0.742 | 0.360 |

No whole cookie linked the two visits in any of these trials. Private travel shows as a nearly empty store.

**Missing local copies.** Without the echo, the right candidate has *fewer* of the earlier visit's envelopes than the others: 1.2% against 8.4%, and 2 cookie markers
against 16, though it offers over half as many copies. A phone answers a resident's offer with "held" for a `private` copy, and so gets no `local` one. A worker link
then finds exactly those envelopes missing. Reproduced with two phones: after meeting a resident that held six markers, an unmarked phone held all six on a worker link,
and one marked in the previous zone held none. `WorkerLinkInvariantTest` misses this, since its phones meet no resident in the compared stay. The share of a newcomer's smaller
store in the figure was not separated. Untried fix: create the `local` record when answering "held" from a `private` copy; it costs local space, so delivery must be measured again.

**The echo.** A relay with only the worker key streams a phone's upload back. The phone stores those envelopes as `local`, and offers them on a worker link.
Wrong guess: this was expected to cause the `one_phone` miss, but tracking is better without it. It does name contacts: `sender_recipient` for
senders in other zones is 0.067 with it and 0.032 without, through queries stored in the zones with a key (0.064 of 0.074 on `scenario`). Ignoring one's own blocks would
not help, since any enrolled phone can serve to decrypt them. `scenario` was not run without the echo.

### Fitting

Fitted on scale 0.05 (936 trials), the attack on `scenario` scored exactly the figure of times alone, and would have met the floor. Scale 0.1 gave 0.160.
One trip yields many nearly equal trials, which the trees memorized. Cross-validated on seed 1 (`android`), from 0.200: starting each stage without the discarded
trees 0.193; then five members alone 0.203, a weight of at most 3 trials for each phone alone 0.220, both 0.240. Both were kept. A depth of 3 made no clear difference.

## Design of the attacks on 0.2.0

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

## What leaked in 0.2.0, with `relay` keys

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

## After headings, bundles and compression

The threat model's three runs, repeated at 9232128d with real texts. They ran on three rented machines, since each takes about 2 core-hours. One run each, and every pair of intervals overlaps.

| Keys | Metric | 0.4.0's commits | 9232128d |
|---|---|---|---|
| `relay` | `active_tracking` | 0.164 | 0.155 |
| | `sender_recipient` | 0.019 | 0.014 |
| `one_phone` | `active_tracking` outside its zones; in all | 0.164; 0.330 | 0.157; 0.383 |
| `every_zone` | `active_tracking` | 0.738 | 0.779 |
| | With private travel: `active_tracking`; `targeted_tracking` | 0.344; 0.655 | 0.410; 0.733 |

Nothing moved where the relays lack the zone's key. Where they have it, all four tracking figures rose by 0.04 to 0.08. Headings would explain the first two, but private travel claims none,
so that rise has another cause or is noise. It was not isolated. The `baseline` control was not repeated; the `every_zone` controls are reached (`targeted_tracking` 0.886).

**Repeated at 0e5f67b9.** Those runs' tracers had 45 bytes, which carriers now route as receipts, so they got 63. That moved `marker_tracing` by at most 0.02 (`every_zone`: 0.638 to 0.626).
With private travel the two figures became 0.387 and 0.562, so their rise was within the noise between runs. The threat model has these runs.
An independent run at scale 0.05 (one district, six zones, 89ff26ca, `one_phone`) gave `marker_tracing` 0.96 against 0.60 outside the code's zones. The next section has the cause.

## Lengths, and the map of one district

The attacks got these features:

- **Tracking:** how many pairs of destination zone and size class two visits share, among authored and among heavy envelopes, since a message that is sealed again keeps both. The overlap of their size histograms, and of their short frames' lengths.
- **Contacts:** how many receipts, short texts, long texts and bundles each of two phones has authored for the other's zone.
- **Both:** the exact lengths of a link's first six short frames.

All figures are from three days of `highlands` 0.05, seed 11, with texts and the app's hardware: one district, and six zones, of which the code opens four. They are one run for each set of keys, cross-validated over phones,
before the shorter offers. "Without" masks the new features in the same trials. With shuffled labels, every metric is within 0.01 of chance.

| Keys | Metric | With | Without | Without records | Trials |
|---|---|---|---|---|---|
| `relay` | `active_tracking` | 0.173 | 0.218 | 0.205 | 741 |
| | `sender_recipient`; `same_zone` | 0.032; 0.040 | 0.033; 0.039 | 0.018; 0.025 | 977; 2,077 |
| `one_phone` | `active_tracking` | 0.872 | 0.874 | 0.205 | 741 |
| | `sender_recipient`, senders outside its zones | **0.145** | 0.066 | 0.034 | 241 |
| `every_zone` | `sender_recipient` | 0.198 | 0.191 | 0.018 | 977 |
| | With private travel: `active_tracking`; `targeted_tracking` | 0.399; 0.240 | 0.380; 0.343 | 0.080; 0.050 | 126; 66 |

We had expected lengths to follow private travel. They add nothing to any tracking. But they take `one_phone` past its limit of 3 times: [K105](bugs/K105.md).
The evidence is the *candidate's* own envelopes, which relays read in a zone whose key they have. Their destination zones alone give 0.100, their sizes the rest, and the sender's envelopes nothing.

| Defence | Result |
|---|---|
| An author does not restore its weight, so that an envelope is heavy only for its first few transfers | 0.141, against 0.145 and 0.154 in two runs of earlier commits. It costs 0.25 points of delivery in the model. Not built |
| A cap on the share in offers and copies | Not tried. It would defeat this attack's threshold, but own envelopes would still lead the offers and have the highest counts |
| An author gives a new envelope, with its whole weight, to only one or two residents, and then keeps a light copy that it refreshes rarely | Not tried, and the likeliest. Carriers would then hold the heavy copies. A relay still gets those that it is the first to meet. A first peer that stores nothing delays the message, so it needs a timer |

**`marker_tracing`, 0.96 against 0.60.** Our guess was elimination among few zones. It was wrong: without the claims' headings and the queries, the attack scores exactly 0.595.
The marked visits are in zones with a key, and most of these phones are visitors on their way home. The zones that a query named gave 0.959 alone, and the headings 0.733.
We removed the zones from the query, and taught the attack to test a query against all known envelopes. **It then scored 0.873, which still misses the limit.** That run also had the lighter local messages and no restored weights.
On so small a map, relays probably know an envelope for most phones. [K53](bugs/K53.md) stays open.

## Why `marker_tracing` is weak

One `every_zone` run of three days of `highlands` 0.05, seed 5 (nine zones), with texts, cross-validated over the 235 phones without private travel, in 1,944 trials. Without records it scores 0.487.
We guessed that the attack lacked evidence, and added `TravelEvidence`: the ends of claimed trips before and after the visit, and the zones in which a phone's tracers and envelopes were first seen.

| Tracks | Earlier features | With `TravelEvidence` |
|---|---|---|
| From cookies, as in the attack | 0.826 | 0.825 |
| From the phones' true identity, as a bound | 0.892 | 0.880 |

**The guess was wrong: the features gain nothing.** On this map both versions reach the control. The documented map of two districts was not repeated, so the control still counts as missed.

**The cookies are the weakness.** Of those phones' visits, 28% are in a track that mixes phones, and only 17% in one that has all of the phone's visits. A phone holds 31 markers on average and up to 209, where at most 24 are planted on it.
So markers spread between phones. The likely cause, not tested: a marker has a receipt's length and no progress hint, so a traveller renews its weight toward 0.22 and offers it. Planting it with the hint 0 would prevent that.
The tracking attacks use the same cookies, so their figures with a zone's key may be too low as well.

**What the attacks use,** from reading them. All sets of keys share one list of features.

| Change | Use |
|---|---|
| Bundles and compression | Size classes, wherever the keys open an envelope. With `relay` keys, only the lengths of frames |
| Renewed and unloaded weights | Carried copies now exceed the share 1 that had marked an author. The contact attacks got a second threshold of 3, whose effect was not measured |
| Gateways and stationary couriers | The `stations` keys. No attack observes an uplink |
| Travelling couriers | None: no set of keys has a courier's code, and no published run has couriers |

## The release's runs

The nodes are those of 06868672. Two changes to the attacks followed from the last section: `TravelEvidence` went, and cookies are planted with the hint 0 (13f43663).
The published runs with a zone's key have both. The [threat model](../docs/threat-model.md#measurements) has the map of two districts. Only the map of one district, with `one_phone` and fitted on seed 1, ran both ways:

| Metric | Before | With both changes | Without records | Trials |
|---|---|---|---|---|
| `active_tracking` | 0.885 | 0.866 | 0.205 | 741 |
| `marker_tracing`; outside the code's zones | 0.800; 0.595 | 0.839; 0.603 | 0.405; 0.552 | 2,290; 393 |
| `targeted_tracking` outside them | 0.011 | **0.368** (0.000-0.731) | 0.159 | 38 |
| `sender_recipient` outside them | **0.154** (0.112-0.202) | 0.108 (0.069-0.148) | 0.040 | 241 |

All these intervals overlap, so **the hint's gain is not shown**, and whether the markers still spread was not checked. One run is within the limit of 3 times for `sender_recipient` and one is not, so K105 stays open.

| Control | Required | Measured |
|---|---|---|
| `active_tracking` on `baseline` (scale 0.05, cross-validated) | 0.9 | 1.00 |
| `targeted_tracking` with `every_zone` | 0.5 | 0.86 |
| `sender_recipient` with `every_zone` | 10 times chance | over 40 times |
| `marker_tracing` with `every_zone` | half the map's errors | **missed**: 0.668 against 0.427, so 58% remain. The phones without private travel were not scored alone |

With shuffled labels each attack is within 0.01 of chance. Against the earlier runs, `sender_recipient` rose with `one_phone` (0.030 to 0.043 outside its zones) and with `stations` (0.075 to 0.116),
and the tracking of private travel from 0.387 and 0.562 to 0.462 and 0.708. The attacks have more features, authors raise overdue local messages, and the `stations` run now has couriers; these causes were not separated.

## Before release 0.6.0

The nodes are those of 594a662e, and the attacks are unchanged. Each row is one run of three days of `highlands`, fitted on seed 1 and scored on seed 11, with the English relief messages as texts.
The [commands](../docs/threat-model.md#repeating-the-measurements) are the documented ones:

    ./driftpost replay scored --seed 11 --out results --adversary-fit fit --hardware android --texts messages.txt \
        --adversary-keys KEYS --adversary-relays active|passive

`every_zone` adds `--private-travel 0.3`, and the controls on `baseline` add `--design baseline`. At scale 0.1, `relay` took 78 core-minutes and `one_phone` 105. The other runs have scale 0.05, for lack of time.
That map has one district, so **its rows do not compare with the earlier figures**, which are all of scale 0.1. Bold figures miss their floor.

| Keys | Scale | Metric | Success (95% interval) | Without records | Floor | 0.5.0 |
|---|---|---|---|---|---|---|
| `relay`, active | 0.1 | `active_tracking` | 0.139 (0.108-0.170) | 0.127 | 0.177 | 0.157 |
| | | `targeted_tracking` | 0.113 (0.073-0.162) | 0.143 | 0.193 | 0.124 |
| | | `marker_tracing` | 0.427 (0.369-0.487) | 0.427 | 0.477 | 0.427 |
| | | `sender_recipient` | 0.023 (0.018-0.029) | 0.018 | 0.035 | 0.023 |
| | | `same_zone` | 0.021 (0.016-0.027) | 0.024 | 0.048 | 0.030 |
| `relay`, passive | 0.05 | `relay_tracking` | 0.231 (0.165-0.304) | 0.205 | 0.255 | 0.129 |
| | | `sender_recipient`; `same_zone` | 0.017; 0.013 | 0.020; 0.021 | 0.041; 0.042 | |
| `one_phone`, outside its zones | 0.1 | `active_tracking` | 0.145 (0.109-0.182) | 0.123 | 0.273 | 0.146 |
| | | `targeted_tracking` | 0.089 (0.029-0.159) | 0.110 | 0.260 | 0.110 |
| | | `marker_tracing` | 0.438 (0.375-0.506) | 0.409 | 0.559 | 0.447 |
| | | `sender_recipient` | 0.046 (0.037-0.054) | 0.023 | 0.068 | 0.043 |
| | | `same_zone` | 0.022 (0.016-0.030) | 0.025 | 0.075 | 0.026 |
| `one_phone`, all zones | 0.1 | `active_tracking`; `sender_recipient` | 0.385; 0.049 | 0.127; 0.018 | | 0.382; 0.055 |
| `every_zone`, private travel | 0.1 | `active_tracking` | **0.459** (0.346-0.566) | 0.108 | 0.258 | **0.462** |
| | | `targeted_tracking` | **0.689** (0.496-0.830) | 0.089 | 0.239 | **0.708** |
| | | `marker_tracing` | 0.406 (0.323-0.490) | 0.394 | 0.544 | |
| `every_zone`, all phones | 0.1 | `active_tracking`; `sender_recipient` | 0.836; 0.218 | 0.127; 0.018 | | 0.822; 0.234 |
| `every_zone`, private travel | 0.05 | `active_tracking` (16 phones) | **0.667** (0.513-0.802) | 0.269 | 0.419 | **0.462** |
| | | `targeted_tracking` (9 phones) | **0.955** (0.887-1.000) | 0.258 | 0.408 | **0.708** |
| | | `marker_tracing` | 0.404 (0.308-0.503) | 0.404 | 0.554 | |
| `every_zone`, all phones | 0.05 | `active_tracking`; `sender_recipient` | 0.928; 0.212 | 0.205; 0.020 | | 0.822; 0.234 |

The interval of `relay_tracking`'s excess, -0.003 to 0.059, includes its floor of 0.05.

| Control, at scale 0.05 | Required | Measured |
|---|---|---|
| `active_tracking` on `baseline` | 0.9 | 1.00 |
| `relay_tracking` on `baseline` | 0.5 | 0.80 |
| `targeted_tracking` with `every_zone` | 0.5 | 0.92 |
| `sender_recipient` with `every_zone` | 10 times chance | 48 times |
| `marker_tracing` with `every_zone` | half the map's errors | 0.772 against 0.405, so 38% remain. At scale 0.1 it was last missed, so **its floors there still count as missed** |

With shuffled labels each attack is within 0.01 of chance. No run broke a promise.

**Two leaks that the attacks do not use** were found by reading the changes, and fixed after these runs: [XP1](bugs/XP1.md) and [XP2](bugs/XP2.md). Neither needed a code.
An upload scans all vaccines, now five times as many; that time was not measured.

Not run: passive `relay` at scale 0.1, `one_phone` on one district, `stations`, and mixed releases. The attacks replay no block and state the base revision, so they read no hints and no compact offers.
