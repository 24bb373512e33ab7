# GR32: a merge reverses the order of two messages

**Found by.** An independent test of contacts, groups and restores in the candidate for 0.4.0, by a model.

**Symptom.** Alice wrote to an invited contact, and then to the contact that it later merged into. Bob saw the second message first.

**Cause.** `Outbox.moveEntry` gives a moved message the next number of the remaining contact.

**Fix.** None; the bug is open. The later message would need a new number, but a number identifies its message at the recipient and in its derived ID, and a rolled-back disk cannot tell whether a copy has left.

**Cost.** Both messages arrive once, and show their times of writing.

**Test.** `OpenContactBugTest.mergeKeepsTheOrderOfWriting` (expected to fail), `merge_reorders_messages.py`.
