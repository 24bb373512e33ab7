# Message identity, restores and the inbox

## Problem

Fourteen known wrong answers of 0.4.0 had two causes. A message's ID and number belonged to a contact, a handshake and one send, so merges renumbered messages, and a resend or a
cancellation was another record that inherited part of the first (ST58, K28, GR32, GR95, GR110, GR140). And two wall clocks decided whether a message preceded a restore (K22 to K25, ST59, LD33, LD34, GR124).
Each fix had added a flag: the outbox had 898 lines, and a resend had three tags for its origin.

Separately, a client that only paged stopped receiving at 54,000 messages, with no warning, and each waiting envelope then scanned the inbox three times.

## Decision

The ID and the order key are fixed at the writing. One record holds a message with all its attempts, and what each incarnation of each device has had. A state is a function of that record and the facts.
[messages.md](../docs/protocol/messages.md) has the rules.

## What the model says

`models/message_model.py 20000` runs random histories with restores on both sides, originals that keep running, loss and reordering. Each control changes one rule.

| Rule | Histories with a wrong answer |
|---|---|
| As built | 0 |
| A clock decides a duplicate, as in 0.4.0 | 8,102 hand a message out twice |
| A restored sender trusts its backup | 584 send a cancelled message; 224 hand one out twice |
| A cancellation is final, without a counter | 1,213 show a wrong gap |
| No loss query | 4,164 report `delivered` for a message that is not listed |
| The mark of an earlier copy is not stored | 3 hand a message out twice |
| A recipient that was never restored ignores the mark | 3 hand a message out twice |
| As built, with two running copies of the sender | 5 send a cancelled message |
| As built, with an undetected rollback of the sender | 584 send a cancelled message; 229 hand one out twice |
| The same, with the number as the identity | 3,995 more report `delivered` for a message that is not listed |

The first draft derived the mark from the deliveries alone. After a restored sender's marked copy had left, its record showed a departure for the present incarnation, so the next copy lost the mark.

Ignoring the mark at a recipient that was never restored is tempting: after a worker's restore, an office's `receive` omits each resend, though the office has forgotten nothing. But a node cannot know that no copy of it runs elsewhere,
and the sender's lost disk may have delivered to that copy. A withheld message is counted and can be asked for, and a repeated one is a wrong answer, so the mark stays.

## Choices made while building

| Question | Options | Choice |
|---|---|---|
| Deliveries of a list of 4,000 | Device and incarnations in the message: about 40 kB, rewritten for each receipt. A record each: about 180 kB a message. Indexes into the roster, which caused GR141 | One byte for each slot of an append-only table of the conversation: 4 kB. The first five slots are in the state word, so a private message is written once, and its receipt works on a full disk |
| The answer to a loss query | A notice, which the recipient must store until it is acknowledged | Ordinary acknowledgments and refusals: 4 bytes each way for a message, and no state. They first waited for a receipt's privacy delay of up to 12 h, which the tests of restores showed; now they leave in the next round |
| An ID that a full inbox has forgotten | Refuse the resend, as in 0.4.0 | A possible duplicate. The owner sees the message, and the mailbox has no refusal of its own |
| A message dated ahead | Hold it until 15 minutes before its date | Show it. The hold only made the comparison with the time of a restore safe |
| The author's key in the ID | It costs a public key for each imported channel | Left out. A stream or a `Bind` hash already belongs to one author, and the recipient keys each ID by the device |
| A resend of a cancelled group message | For the members at the resend | For those at the writing, like any other. With a new audience, the record lost the members that had been removed |
| Order after a restore | A margin of 15 minutes puts new messages after those of a lost disk whose clock was ahead | Kept for private messages, which only their author orders. In a team, replies inherited the margin and a new member could not know it (PG43), so there it is 1 s. A restore sooner than another member's clock lead can therefore misplace a message |
| Retention after a restore 40 days later | Erase by the date that the owner confirms | Only hide by it, since it may be mistyped. Uptime erases the messages 72 h later |

A logical second never decreases, so after one message under a date years ahead, each later one costs 5 bytes, and those of a replaced phone sort after its successor's until they are erased. A cap would misorder the commoner case, a resend of that message.

Deleting 3,000 queued messages on a full disk failed twice. Each leaves a record for its void, which is no smaller than a short message. Withdrawing all envelopes first staged 128 kB of removals in one commit. Now each message's envelopes go with it.

## The header

A length in each option and 16 size classes had to cost a first send nothing. An option's first byte holds its tag and a code for the seven usual lengths. The classes include those of 0.4.0, so no envelope grows.
The header has 23 bits for the class and the expiry: 12 classes would reach 2099, and 16 reach 2084, which became the end of the trusted dates. Two-hour expiries or a 15-bit zone would have kept 2099, and changed more code.

| Mean bytes of a first send, computed for the 1,050,000 messages of `highlands` 0.1 | 8 classes | 16 classes |
|---|---|---|
| Plain text | 157.8 | 149.5 |
| Compressed to 0.4, with a table's option | 94.7 | 83.8 |

Less padding carries fewer repeated receipts, and a class tells a carrier a text's length to about 15%, where it was 25%. An urgent message takes one byte more than before, for its mark.

## The inbox

The quota keeps the consumed messages and the expired deduplication entries in queues, so a decision takes no scan. CPU time in one thread on a busy machine, one run each, without a disk:

| Call | 0.4.0 | Now |
|---|---|---|
| An envelope that waits for a full inbox of 54,000 messages | 1,411 µs | 52 µs |
| Marking the newest of 30,000 messages as read | 1,392 µs | 46 µs |
| Opening a message; `receive` of one | 44; 17 µs | 49; 19 µs |
| A vaccine for one of 30,000 pending messages | 3 µs | 14 µs |
| Listing the conversations of a sender and a recipient with 30,000 messages | 8 ms | 16 ms |
| Stored bytes for a finished 200-byte message at the sender; at the recipient | 318; 282 | 291; 288 |

At an office's size (40,000 contacts, 200,000 received and 40,000 sent messages, ten lists of 4,000 with 100 pending messages), the outbox's share for `status` first took 1.3 s, because each list message computed its 4,000 recipients.
Messages under the same facts now share that list until anything changes: 60 ms. A send to such a list takes 170 ms, the unread count 30 ms, and listing all conversations 0.6 s.

An expired message that nobody has read now stays, since erasing it loses it. The price is that a program which only calls `receive`, and is down for over three days with a full inbox, needs its owner to mark those messages as read. `status` warns from half.
