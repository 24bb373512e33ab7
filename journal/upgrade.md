# Upgrading stored data in one step

## Problem

Up to 0.4.0, each record's decoder had branches for earlier releases, and live code interpreted old records on each receipt: 75 lines in 36 files of `core/channel` named a release,
and 11 known wrong answers came from that. Release 0.5.0 replaces every record of the layer, and must still open the stores of four releases whole, with their pending messages.

## Decision

The package `channel.upgrade` has its own decoders for every old record, which produce plain values. It converts a store once, before anything else reads it.

| Question | Chosen | Rejected |
|---|---|---|
| Space | Contacts are added beside the old channels, and messages are replaced in place | A second copy of everything: messages take up to three quarters of a store. Converting channels in place: a message's recipients, devices and gaps are read from them |
| Resuming | No progress record. A sent message's new record depends only on earlier sent ones, so the latest goes first; a received one's depends only on later ones, so the earliest goes first | A record with a phase and the last order key |
| A store that is full by its capacity | Raise the capacity | Refuse, and ask to delete messages with the earlier release. That was built first, and is a dead end: Android installs no earlier version, and a backup cannot be edited |
| Established channels | Keep their keys and address counts | A reset for each: no chain to convert, but one more round trip and repeated envelopes for every contact, and a blind relay never gets the answer |
| Pending first handshakes | Keep messages 1 and 2. A payload without the new fields implies a stream that derives from the root key | Build message 1 anew: an inviter that has answered would take it for a second holder's, and a blind relay could not be reconnected |
| Order keys | For each direction by itself. A received key is at most its time of writing, and a sent one at least that | One sequence for both directions, in the displayed order: a received message could then sort after its author's next, pending one |
| Recipients of a group's message | A bit set over the imported members | The members at the upgrade, with a mark on those addressed: later members showed as missed, and a resend would have reached them |
| A resend whose earlier send may be known under another ID | The sender marks it, and the recipient lists a possible duplicate | Matching by position and text, which caused ST45, ST46, ST51 and ST55. A floor at the recipient also marks resends of messages that never left |

## What the tests found

The fixtures of 0.4.0 were written before any change. Beyond them, 600 random histories of 5 to 8 phones ran on the code of 0.4.0, with replacements, blocks, leaves, introductions, second invitations and restores.
Each was upgraded, and compared with 0.4.0 at once and after 40 hours; then every resendable message was resent, and a new one sent on each connected channel.

| Fault | Found by | Fix |
|---|---|---|
| A creator that had removed its team signed the erased roster anew, which removed every member | Random histories | Such a team stays provisional |
| A phone that a team offered became a second contact | Random histories | The offer is a Retire in that team's log |
| Receipts in transit were lost, so expired messages stayed `unconfirmed` | Random histories | The last 72 hours' receipts are sent again |
| A creator that had restored a backup signed a replaced phone and a removed member anew | Random histories | A member's inventory lists its provisional exclusions |
| After a second invitation that was pending at the upgrade, 38 channels delivered no receipt: the two ends implied different streams, and so different IDs | The new messages; no fixture had it | The device takes the invitation's stream, and a reset states it on the old keys |
| After both ends had restored backups under 0.4.0, `receive` returned a message again: the author no longer knew of the recipient's restore, and had it as queued | Independent test | The recipient marks imported messages from before its restore. A pending message of a restored backup counts as sent |
| Message 1 of 0.2.0 has further fields, which were read as the new ones | Fixtures | It is built anew with the same early secret, and an inviter that had answered sends a reset |
| Of two sessions with one phone, "the later handshake" selected a dead one | Fixtures | The later finished one, and a reset to test it. "The one heard last" differs between the two ends |
| A creator whose catch-up timed out signed facts that conflicted with its lost disk's | Fixtures | It signs no member anew before one has answered |

In the last run, no message was listed twice, and every channel worked. Seven messages that 0.4.0 delivered did not arrive: four wait behind a hold that a team's Retire now causes,
two had a TTL of 2 hours and expired during a second invitation's extra round trip, and one was for a phone that the restored creator must add again.

## Cost

One run each, on a loaded machine with an SSD, with stores of 32 MB that copies of one short record fill:

| Store | Time | Commits | Smallest heap tried that suffices | Live bytes |
|---|---|---|---|---|
| 183,707 received and 59,836 sent messages | 7.6 s; 14 s with the smallest heap | 1,957 | 64 MB | 23.2 MB to 24.7 MB; the capacity grew by 1.8 MB |
| 40,000 open invitations | 5.9 s | 947 | 96 MB; 0.4.0 needs 85 MB to load them | 10.4 MB to 14.4 MB |

The proposal estimated 1,500 lines. The package has about 3,900, of which half are the decoders.

## What is lost

- Members do not pass on an addition from before the upgrade, until the creator's new log reaches one of them. They pass on a removal by their unsigned word ([rule 9](facts.md)).
  That was first rejected, because an outdated member would exclude another by mistake. The stored entries have the creator's time, which prevents it.
- An exclusion that was signed by a creator who then removed the team, and that no member had received.
- A gap for the last messages before the upgrade, if they never arrive: new messages start another stream.
- A member that had left, and whose receipt from the creator was in transit, also leaves a new addition that was in transit.
