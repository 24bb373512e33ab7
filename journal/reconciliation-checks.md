# Checking the layer that is built on facts

**Problem.** The simulator and the fault test excused what the former design could not do: refusals after a restore, repeats after a clock was set back, and cancellations that a
restore undid. The new layer also depends on a rule that no check saw: every change must mark what it affects.

## Exemptions

Four are gone, with no replacement: a repeat after a loss of data and a clock that was set back; a resend shown again after a restore; a cancellation, and an exclusion, that a restore undid.
So are the accepted refusals, and the wait of 15 minutes or 4 hours before the liveness phase. A repeat must now have the mark, and the mark must have a cause.

Three expectations changed with the design:

| Expectation | Reason |
|---|---|
| A message that was queued in a backup may be `unconfirmed`, if it can be resent | The proposal. In a conversation the owner resends it, and it must then arrive |
| The sender's restore also justifies a mark | My first check allowed only the recipient's, and failed 32 of 1,200 runs. I took that for a bug. The message model shows a repeat under that rule: the recipient's own backup may run elsewhere |
| The owner confirms the holder of a restored invitation | GR60 |

I had also added five allowances while making the first runs pass, and removed them after an [audit](test-audit.md): an empty name after damage; a send that is refused as lost to damage; a wait
for a full store before a replacement; an owner who declines a group that a restored creator offers again; and a later start of the wait for a catch-up. The first two hid the loss of a contact to one sector.

Two further allowances were not counted:

| Allowance | Decision |
|---|---|
| An unblock cleared the witnesses of a removal that a restored block causes | Removed, by a rule: a block that was in force in this incarnation ends a lost disk's additions, also if the creator learns of them after the unblock. Before, the order of arrival decided. `ExclusionCheckTest.unblockBeforeTheCatchUpDoesNotUndoTheRemovalByARestoredBlock` |
| An excluded device may read an earlier attempt of a message whose latest attempt was still queued | Narrowed to the attempts of which a copy had left before the exclusion, and counted as `exempt in transit before an exclusion`. Carriers hold those copies, the device has their keys, and the promise covers what is sent by one that knows of the removal. The queued attempt stays forbidden |

**A message from a clock that is ahead** is shown at once, up to a lead of 2 days. Release 0.4.0 accepted the same messages, but held those over 15 minutes ahead, because a restored node told old messages from new ones by their dates.
No date decides a duplicate now, so the hold would only delay. It never protected the expiry, which the recipient compares with its own clock in both releases. So the product is right, and both checks follow it.
In the simulator the larger lead is stricter: its only use is to exempt messages that are dated further ahead from having to arrive. The fault test's `early` now rejects only what the protocol says is ignored.

The fault test of real daemons now accepts a team's member as `NAME-2` while the invitation `NAME` is unanswered, since the node cannot yet know that they are one device. One run showed that for a second.

## The full reconciliation

`Node.checkReconciled` first applies what is pending, then marks everything, and reports any change. That first step commits and seals earlier than a host does, and examines all timers,
so it could hide a lost wake-up. A quarter of the runs therefore go without it. After a start everything is marked anyway, so the check alone proves little there. In conversations, a second node is
also opened on an image of the disk, and must show the same contacts and states.

| Found in the first runs | Rate |
|---|---|
| A list's header held the log's head, so one member's fact outdated all other pending headers, unmarked | 21 of 400 |
| Whether a shared envelope covers a member followed the measured delay, unmarked | 21 of 1,001 `extended` |
| A second cancellation left the first void's notice in transit | 1 of 1,600 |
| A list without a connected member made a key in one pass, and dropped it in the next | 1 of 600 |
| A clock that stepped back by minutes made an expired message due again | 2 of 5,000 `storage` |

The other checks found three more: a node that could not start after damage to an accepted invitation's device; an addition after a restore that a lost removal undid; and a catch-up
that ignored an answer because a key from the backup opened it.

## What the simulator missed

Two members of a team that only ever met directly stayed `connecting` in 19 of 40 histories of an independent test, while all seeds passed. Direct encounters occurred only among the faults,
and each round trip without faults went through a carrier, which finished the handshake. The check also expected a channel between members only once it had seen one.
Some runs now have no carriers, and members must connect: 6 of 120 runs fail with that bug.
