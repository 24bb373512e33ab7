# XS1: a sender with a large backlog did not offer a new message

**Found by** the tester of the speed changes, a model. It was never released at this size; by the code, 0.5.0 has the same defect beyond 16,384 copies.

**How it showed.** A sender had 12,000 pending envelopes, which the carrier already held. It sent a message and deleted an older one. In 9 of 14 trials the new message was still `queued` after an encounter.

**Cause.** A round examines the 4,096 highest recent slots, and own copies stay recent. A removal moves the last copy, which is the newest, into the freed slot, where only the sample could find it.
A zone change has the same effect: it puts the local copies above the own ones, and 4,096 heavy ones hide them.

**Fix.** The index keeps a bit for each slot whose copy no device has taken. Those copies come first within the limit, so they also lead their strata, which can end after a dozen held entries.
If there are more than 4,096, each that leaves makes room for another.

Keeping the slots in order of age was rejected, since a removal would no longer take constant time. A set of addresses would cost an office about 60 bytes for each unsent envelope.

**Cost.** One bit for each slot, and a round reads those bits once: 1,563 words at 100,000 copies.

**What remains.** Once such a message has left, later carriers get it from its author by the sample and its blocks, like the rest of the backlog.

**Tests.** `CopyIndexPropertyTest.unsentCopyLeadsTheRecentOnesAfterARemovalHasMovedIt` and `unsentCopyLeadsTheHeavyOnesOfAnEndedStay`; `xs1_new_message_not_offered.py`.
