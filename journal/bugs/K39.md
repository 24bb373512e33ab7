# K39: a restored node's group messages wait for the members

**Found by.** the fault simulator.

**Symptom.** They wait up to 24 h if a member has answered, and 72 h if none has.

**Cause.** A backup may lack a removal, and a member that cannot answer looks like one that alone knows of it.

**Fix.** Stalled resets no longer prolong the wait ([K2](K2.md)): 0 of 600 `restores` runs needed the 24 h, against 4 of 400. The timeouts stay. A cap of 24 h without any answer was rejected, because a restored phone that is out of reach for a day would then write to members that were removed. No shorter wait is safe: a node that has heard nothing is in the same state whether or not its backup lacks a removal, so whatever it sends in one case goes to a removed member in the other.

**Cost.** None.

**Test.** `SimulatorTest`. `OutdatedRosterBugTest.restoredMembersMessageDoesNotWaitForAnAbsentCreator` is expected to fail.
