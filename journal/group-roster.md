# Group rosters

## The problem

In 0.2.0 a team's membership travelled as additions and removals that had to arrive in order. Under kills and restores, 668 of 27,000 sends
appeared as private messages, members kept a removed member in 3 runs of 7, and 17% of team and 36% of list messages to a restored end were
neither delivered nor reported.

## The merge rule

`models/roster_model.py 7` enumerates every history of up to 7 steps for one member (add, remove, replace, leave, backup, restore, merge), then every
subset, order and repetition of its entries on two phones, and one exchange between them.

| A phone keeps | Histories that end in a wrong roster |
|---|---|
| The entry that arrived last (0.2.0) | 8,956 of 8,990 |
| The highest version | 2,015 of 6,943: a restored creator that replaces a phone undoes a removal |
| The highest count of re-additions, then a removal, then the version | 142 of 7,184: a restored creator's removal loses to a re-addition that it forgot |
| The latest removal or leave, unless an entry names it (chosen) | 0 of 7,184 |

The last rule is close to the model's own definition of a right roster, so its 0 shows only that one register for each member is enough to implement that
definition in any order. The model has no clock errors, timers or channels. `TeamConvergenceTest` and the fault simulator cover the exchange.

## Other choices

These were decided by argument, without measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Unit of signature | One entry, so one notice each: a team of 30 costs 930 notices, as much as 31 messages to it | A signed batch needs a quarter of that, but must be reassembled, and kept whole to be passed on |
| Key of the map | The member | The device: a creator that forgot a replacement removes only the old phone |
| A member's signature | A hash preimage, since phones have only X25519 keys. The creator could forge it, but can remove anyone anyway | A second key pair in every handshake |
| Comparing rosters | A salted Bloom filter in one notice | Hashes of 16 buckets resend several entries for one difference; a list of hashes needs up to 5 notices |
| A message for an unknown group | Held, unacknowledged | Refusing it makes ordinary reordering the sender's problem; deferring it blocks the notices behind it in direct delivery |
| Order | A hybrid logical clock | A Lamport clock files a member who missed 23 messages above them all |
| A list's exceptions | A copy on the member's channel, which has refusals and re-sends already | Sealing again for the zone lets later members read earlier messages |
| Connecting two members | A secret from their static keys | A secret from the creator cannot be repeated after a restore, and two teams give one pair two secrets |

The pair handshake has a cost: what is sent before its reply has no forward secrecy against a theft of either static key. Introductions therefore keep their random secret, and
use it only after a restore or when they are repeated.

## What failed

- The pair chain first counted its addresses. A node that had lost the channel started again at one that its contact had retired, so it now draws them as a recovery does.
- A restored list owner first waited for members to notice the restore by themselves. One that learned of the list only afterwards never did, and messages waited for a day. It now asks each.
- Sealing a list's message again after a device was cut off left the old envelopes in the store, where the old device could still fetch them.
- A notice counted as pending by the confirmed clock, which lags after days without power, so nothing was sent again for three more days.
- A queued list message was sealed again only if it still covered the replaced phone, but the replacement had already uncovered that member, so the old phone read it. Dropping the key now
  withdraws every envelope that has not left, and the separate test is gone.
- A restored node asked each member once. A member that acknowledged the question and then restored never answered, and messages waited for the timeout.
- A cancellation marked its position as arrived. A sender that restored a backup from before it sent the message again, which was acknowledged as a repeat of a deleted message and never shown.
  A recipient now keeps its last 16 cancelled positions.
- Unblocking gives a channel a new root key, so a backup from before it sent resets that nobody listened for. Keeping the old recovery chain fails when the blocker, which erased it, must listen. A pair handshake
  after a timeout would make a slow contact confirm an ordinary restore. The probe costs one envelope a day for each silent contact.

## What wider searches found

At 74c6c8ee, 26 of the 2,800 `conversation` seeds in 3001..10000 failed, some of them for errors of the model. Each fault of groups below has a test; the seeds are that commit's.

| Fault | Seed | Rule now |
|---|---|---|
| A message took the position of a deleted one, and was acknowledged as its resend | 16916 | The team stores its writer's last position |
| A message that had left became `cancelled` after a restart | 14236 | A copy's state is saved when the copy is removed |
| A removal discarded a pending contact that was also introduced | 3337 | An offer names the team that made it, and an introduction replaces that |
| The limit of one pull in 6 hours dropped a restored member's only one | 5178 | It does not apply to the creator |
| A receipt for a dropped entry cancelled the request for it | 24835 | A reply that shows further entries gets another inventory |
| An entry from a lost disk undid a later addition or leave | 8958, 27647 | The restored node signs its decision again |
| A leave before the roster's arrival was never sent | 18626 | The node asks for its entry, and answers that with the leave |
| A restored node refused an introduction, and nobody was told | 22037 | It is applied also if it may be a duplicate |
| A contact that had been silent for a week was never invited | 15798 | The week counts from the addition |
| A stalled responder started over, and each end answered a handshake that the other had abandoned | 12828 | It sends the probe, and never starts over by a timer |
| Old packets suppressed the probe | 27778 | It is timed from the reset, and repeats like a handshake instead of daily |
| A message that waited for a roster or a catch-up went to a member that was blocked and unblocked meanwhile | 152665 at 84310713 | A block drops the recipient at once, and an unblock ends the wait for the roster |
| A restored member rebuilt a lost team from old envelopes, and wrote to a replaced phone | 148567 at 84310713 | Such a team catches up like a stored one |
| Without traffic, the creator never learned of an entry that only a member had | 162805 at b825c683 | That member sends it the header |
| A lost disk and its restored copy both answered one message 1 | 192517 at 62b4f696 | For an envelope's lifetime after a restore, the answer is a reset |
| A roster stayed incomplete for ever if only the creator's lost disk had an entry | | The creator's count after its catch-up is final |
| A receipt for an earlier inventory or reply cancelled the next one | 4926 at 3adc4604 | Each one replaces the pending notice |
| A member that a restored creator recovered after its catch-up missed the changes since | 303127 at 6903ebdc | It gets an inventory |

Rejected by argument: ending a restored node's wait after a few round trips. A member that has blocked the creator looks like one that is offline and alone knows of a removal,
so the 24 hours stay, and the simulator now expects them.
