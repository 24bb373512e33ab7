# K3: a leave during the catch-up after a restore strands messages

**Found by.** the fault test with real daemons.

**Symptom.** They stayed `queued` until they expired.

**Cause.** Nobody answers a node that has left, so the catch-up never ended.

**Fix.** They end as `cancelled` at the leave. One from the backup may have left, and ends as `unconfirmed` ([GR70](GR70.md)). Sending them at once could reach a removed member, and signing the leave after the catch-up would keep the node a member for up to three days against its owner's decision.

**Cost.** The messages are reported, not delivered.

**Test.** `MemberStateTest`.
