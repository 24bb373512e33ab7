# Devices, the dispatcher and the reconciler

## Problem

In 0.4.0, one `Channel` was a contact, a device, a group, a block and a pending reconnection. 47 services could change all of it, and six kinds of notice each had their own retry.
16 of the last 21 group bugs came from fixes. [facts.md](facts.md) covers contacts and groups; this file covers keys and sending.

## Design

- A `Device` has the keys, and no name. A `PendingInvitation` owns its handshake, and passes the keys on when that succeeds.
- Commands and packets store and mark. The `Reconciler` drains the marks: contacts, groups, devices, items.
- Each `Traffic` states what is due to a device. The `Dispatcher` keeps one `Transmission` for each item, and the `ItemSender` seals it again after new keys, a move, a timeout or 72 h.
  That last rule is all that messages of 14 days and "repeat until acknowledged" need.

| Question | Options | Choice |
|---|---|---|
| Early messages of an accepted invitation | Run the handshake on a keyless device, and detach it when a pair handshake arrives, as 0.4.0 did; or always on the invitation | The second. The device sends through the invitation until it has keys, so nothing moves back |
| When envelopes are sealed | In every reconciliation; or only after commands and before rounds | The second. An envelope that appears right after a packet starts a round, which shows that a request was no decoy |
| Pending receipts | Short IDs in the device's record; or records of 32 | Records. With 30,000 messages from one device, the first rewrites 120 kB for each. Sealing a receipt whenever the list fills would show the recipient |
| Deadlines | A scan of all channels when any is due; or an ordered set | The set: an idle round with 20,000 contacts takes 0.005 ms, where it took 0.49 |
| One transmission for several items | A list of IDs now, for bundles | Not built: a transmission has one item. A recipient already opens several packets of an envelope |

## Incarnations

"A restored node answers with a reset each handshake that an earlier incarnation could have opened" covers every pair handshake for ever, because the static key opens them all.
A phone that was restored once would then mark the first messages of every later team mate as possible duplicates. So the rule ends 33 days after the restore, by the node's own clock: no message is older.
A running original is stopped by the reset before then, unless it never hears it.

The sender has the same problem: its first copies leave before it knows the recipient's incarnation. It therefore keeps labels, not incarnations. The first stated incarnation gets the label 0, which those copies have,
if it says that it is settled, or answers an invitation by message 2. Otherwise the copies count as sent to another.

A blind relay never hears of a restore. After one at the operator, its reports stay possible duplicates until it gets a new invitation. The health check lists them anyway.

## What failed

- **Introductions by pair handshake lost a round trip.** The higher key's first messages were unreadable. The lower key now reads the crossed early chain.
- **That made 19 of 40 pairs of team mates never connect on direct links,** which an independent test found, and neither the unit tests nor 2,500 simulator seeds. The reader's direct answer had a status, which made its own message 1 look stale.
  A status no longer counts during the first handshake.
- **A list's coverage was a function of the clock and of measured delays.** A delay sample could cover a timed-out member again, unmarked: 21 of 1,000 extended seeds failed the check that a full pass changes nothing.
  Each zone's timeout is now fixed at the sealing, as the median of its members', and takes effect by a stored mark.
- **An item can end between its mark and its sealing,** which threw in 1 of 2,500 seeds. The sender asks again.
- **A list's first key was made with its first message.** Losing that one round then cost the message a timeout. The key now follows the list's creation.
- **A bug in a team's message suspended each member's device in turn.** It now suspends the team.

## Cost

Thread CPU in ms on a busy 32-core server, one run each, with in-memory storage and a carrier that only collects. The numbers are rough.

| Operation | 0.4.0 | Now |
|---|---|---|
| Send in a batch, with 20,000 to 30,000 pending to one device | 0.035 | 0.040 |
| Send, with 20,000 contacts | 0.06 | 0.11 |
| Receive, 30,000 from one device | 0.028 | 0.035 |
| Idle round, 30,000 pending; 20,000 contacts | 0.45; 0.49 | 0.24; 0.005 |
| Start, 30,000 pending; 20,000 contacts | 180; 165 | 317; 413 |
| Send to a list of 4,000, and hand its envelopes over | 6 to 12 | 126 to 192 |

A list's send first took 280 to 380 ms, because each pass computed every pending message's recipients, and every member got a transmission before the shared envelope suppressed it.
What remains is several passes over the members, in which each one's standing is computed from facts and contacts.

The layer did not get smaller: `core/channel` has about 33,100 lines, where 0.4.0 had 24,226.
