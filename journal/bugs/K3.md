# K3: a leave during the catch-up after a restore strands messages

**Found by.** the fault test with real daemons.

**Symptom.** They stayed `queued` until they expired.

**Cause.** Nobody answers a node that has left, so the catch-up never ended.

**Fix.** The leave takes effect on the node at once, but is signed only when no message waits for the catch-up. The members therefore answer, also those of release 0.3.0, and the messages go to the present ones. A first fix cancelled the messages; sending them at once could reach a removed member.

A node that had signed its leave before the restore still cannot catch up. What it writes afterwards is `cancelled`, as no member would accept it, and a message from the backup ends as `unconfirmed` ([GR70](GR70.md)).

**Cost.** The members learn of such a leave a round trip later, or after the catch-up's timeout ([K39](K39.md)). Until then they address messages to the node, which neither shows nor acknowledges them.

**Test.** `DeferredLeaveTest`, `MemberStateTest`.

**Outcome.** With [facts](../facts.md), only a leave that the backup lacks stops the messages, once a member returns it. If the backup has the leave, its sent messages continue. Tests: `MemberStateTest.sentMessageFromTheBackupStopsAfterALeaveOnTheLostDisk`, `messageOfALeaverThatRestoresIsNotDeliveredByOneReceipt`.
