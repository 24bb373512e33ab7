# RC1: after its author's restore, a message was hidden from a recipient that was never restored

**Found by.** The tester of deployments under faults.

**Symptom.** A backup had a message that had not left for a recipient. After the restore it arrived, and showed as `delivered`, but `receive` and the `after` cursors never returned it.

**Cause.** `OutboxEntry.hasEarlierCopy` marked every such copy as a possible duplicate. A recipient that was never restored knows each ID that it has had, and needs no mark.

**Fix.** The mark needs a recipient whose incarnation is not 0.

**Cost.** None.

**Test.** `RestoreRepeatTest.memberThatWasNeverRestoredMarksNoMessageFromTheAuthorsBackup`.
