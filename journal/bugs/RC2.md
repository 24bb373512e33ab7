# RC2: `clock set` does not hide old messages at once

**Found by.** the tester of deployments' records, a model

**Symptom.** After `clock set`, `inbox` still listed a message past its retention, also after a kill.

**Cause.** Only the mailbox's next task stored the confirmed date.

**Fix.** `Node.confirmWallClock` runs that task before its commit.

**Cost.** None.

**Test.** `ClockFaultTest.confirmedDateHidesOldMessagesAtOnceAndAfterAPowerLoss`
