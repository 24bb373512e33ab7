# Bundles, and where an envelope's bytes go

## Problem

With [compressed texts](text-compression.md), a message has 37 bytes of text and 29 of header and tag, and each envelope also costs entries in offers, announcements and indexes, and a vaccine.
People write in bursts. On `highlands` 0.05, this share of the private messages follows one to the same contact before the sender's next encounter:

| Within | 10 minutes | 1 hour | 3 hours | Any time |
|---|---|---|---|---|
| Share | 36% | 42% | 45% | 47% |

So a limit of one hour, which the packet's 14-bit time allows, loses little.

## Each step on real nodes

`highlands` 0.02, seed 1, `--hardware android`, one run each. The texts are the 396 held-out lines. This map has one district and few full encounters, so it shows bytes and airtime, and hardly delivery.
Bytes count once for each copy that a node stores; `harnesses/census` prints them.

| | Envelopes that left | Mean copy, bytes | All copies, MB | BLE, minutes a day | Flash, MB a day | Delivered, 24 h / 72 h |
|---|---|---|---|---|---|---|
| Random bytes | 263,000 | 140 | 8,845 | 5.66 | 4.45 | 68.4 / 98.1 |
| Random bytes, bundles | 202,000 | 173 | 8,243 | 5.24 | 3.96 | 68.6 / 98.2 |
| Texts | 261,000 | 79 | 5,191 | 4.61 | 4.77 | 69.2 / 98.4 |
| Texts, bundles | 164,000 | 103 | 4,180 | 3.91 | 2.99 | 69.4 / 98.5 |

The row "Texts" is of a build from just before bundles, whose cache files also differ, so its flash figure is not comparable. The others are of one build.
Random bytes bundle less, since two mean texts nearly fill an envelope.

## Which address a bundle has

| Option | Result |
|---|---|
| A fresh one for each added item | Built first. A burst of nine leaves eight unused indexes before the only envelope, so the recipient needs a marker, and tests the gaps for three days. |
| Seal only when a peer is about to take it | Not built. `send` would no longer store what it will send, and the commit would fall into the encounter. |
| **The address of the unsent envelope** | Chosen. AES-GCM-SIV allows it, and the new content includes the old. |

A vaccine for the old content must never acknowledge the new. So only an envelope that this process has sealed is extended, and none that has left or that a direct delivery has named.

Each added item first rewrote the records of all earlier ones. A test that damages 32 bytes found that, because the extra compactions put two messages side by side.

## When an item leaves a bundle

My first rule let an expired item leave the envelope to the others, to save sealing them again for their last hour. The last one's receipt then released the vaccine of an envelope with an undelivered item,
in 19 of 100,000 simulated runs. The item had expired, so nothing was lost, but the proof was false. A patch by the remaining time had hidden the common case.
Now only an acknowledged item leaves an envelope to the others; any other end makes all of them forget it. `BundleTest.vaccineProvesEveryItemWhateverTheirLifetimes` then found a second path in 2 of 1,500 seeds:
an item that withdrew a shared envelope, and stayed due, kept its address.

## Privacy

The attacks of the [threat model](../docs/threat-model.md#repeating-the-measurements), at 9232128d with texts and bundles, against the figures before. That commit also has new routing, so neither change is measured by itself.

| Keys | `sender_recipient` | `active_tracking` |
|---|---|---|
| `relay` | 0.014, from 0.019 | 0.155, from 0.164 |
| `one_phone`, outside its zones | 0.014, from 0.024 | 0.157, from 0.164 |
| `every_zone` | 0.211, from 0.203 | 0.779, from 0.738 |

No attack uses an envelope's length. Whoever sees that also sees its address, which identifies it better.

## The remaining bytes

With texts and bundles, a mean copy has 103 bytes and 1.53 packets:

| Field | Bytes | | Kind | Share of the bytes |
|---|---|---|---|---|
| Text | 50.2 | | First sends | 85.7% |
| Tag | 16 | | Markers | 4.5% |
| Header | 13 | | Receipts | 4.4% |
| Acknowledgments, key shares, zones | 12.1 | | Re-sends | 4.2% |
| Packet fields | 7.0 | | Zone updates and searches | 1.0% |
| Padding | 4.5 | | Lists | 0.3% |

Markers were the largest part that carried nothing. Each restart repeated those of the last three days; it now skips a past day whose items are all answered. That left 9,551 of 11,515 markers, in a build with later routing too.
I had guessed that restarts caused half of them.
A marker is padded from 45 to 63 bytes, so that carriers do not route it as a receipt: it matters most between districts.
The tag stays at 16 bytes ([envelope-layout.md](envelope-layout.md)).

## Size classes

`models/bundle_classes.py` gives the mean envelope bytes of a message:

| Classes | Random | With bundles | Texts | With bundles |
|---|---|---|---|---|
| **The 16 in use** | 150.1 | 142.9 | 76.8 | 62.7 |
| 16, fitted to both by hill climbing | 151.2 | 143.4 | 74.6 | 62.3 |
| 25 | 147.2 | 139.0 | 73.1 | 60.6 |
| 32 | 145.8 | 137.7 | 72.5 | 60.1 |
| Every length | 142.0 | 134.1 | 69.6 | 58.1 |

I expected compression to need new classes. A refit gains nothing. 32 classes save 4% of the envelope bytes, which is 1-2% of the airtime, but take a bit of the expiry, which would then end in 2054, and show lengths twice as finely.
They were not built. Part of the padding is also in use, for repeated acknowledgments.

A compressed "ok" would fit the 45 bytes of a receipt, which carriers renew less. So a message takes at least 63 bytes.
For the same reason the replay's tracers now have 63 bytes: at 45, the attack would have been routed as a receipt.
