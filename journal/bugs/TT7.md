# TT7: a list that a restore had lost wrote to a removed member, and dropped the true ones

**Found by.** The tester of stolen devices, restores and wrong dates. The fix of [K8](K8.md) caused it.

**Symptom.** A member that had missed its removal returned the list first. It read the owner's next message at once, and the true member was removed when it answered an hour later.

**Cause.** A catch-up ends when all known members have answered. A lost list knows only those that have answered.

**Failed attempt.** A lost list's catch-up always ran to its timeout of 24 h. The tester's case passed, but the simulator found messages that waited although every member had answered (seeds 1000000000041, 1000000000142 and 1000000000150). A true member that needs over 24 h, which is usual here, would still have been dropped, while the removed one read on. The timeout of 72 h equals the default TTL.

**Fix.** The offer is undone: a lost list ends, and its members are told, as in 0.5.0. That is less harmful than a wrong reader. It also removes an exception from the witness rule, which a returned list had kept for each later restore.

**Cost.** The owner creates the list again. [K8](K8.md) is open for a whole list.

**Test.** `ExclusionTest.lostListIsNotOfferedWithAMemberThatHasMissedItsRemoval`.
