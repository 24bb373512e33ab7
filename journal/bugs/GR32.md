# GR32: a merge reverses the order of two messages

**Found by.** An independent test of contacts, groups and restores in the candidate for 0.4.0, by a model.

**Symptom.** Alice wrote to an invited contact, and then to the contact that it later merged into. Bob saw the second message first.

**Cause.** `Outbox.moveEntry` gives a moved message the next number of the remaining contact.

**Fix.** None; the bug is open where the message to the remaining contact is the later one. A contact that has written to the device now keeps its numbers in a merge ([invariants](../contact-invariants.md)). For the rest, four designs were worked out, and none was built:

- Renumbering the later message: a number identifies it at the recipient and in its derived ID, and it may have arrived before the merge.
- A tag that names the successor: no order key lies between two numbers, and equal keys break the public `order_key` and a conversation's cursors.
- Rewriting the recipient's keys: clients hold them, and messages in transit would need the same mapping.
- A new stream for every contact while an invited one has messages: 8 bytes in each later message, and no gap for a stream's last message.

**Cost.** Both messages arrive once, and show their times of writing.

**Test.** `OpenContactBugTest.mergeKeepsTheOrderOfWriting` (expected to fail), `merge_reorders_messages.py`.

**Outcome.** Fixed by [message identities](../message-identity.md). The order key is fixed at the writing. Only messages of one second to the two contacts stay unordered. Test: `OpenContactBugTest.mergeKeepsTheOrderOfWriting`. `mergeKeepsTheOrderOfWritingWithinOneSecond` shows what remains, and is expected to fail.
