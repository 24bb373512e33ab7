# BR1: a page of the inbox could have an uncommitted message

**Found by.** The tester of the connectors, as a lead from the code. It was shown in a unit test, and not with real processes.

**Symptom.** A gateway stages a delivery, and commits it only with the packet's outcome. A client could page past that message meanwhile. After a crash another message took its sequence number, and the client skipped that one.

**Cause.** Listing read the staged state.

**Fix.** A forward page commits first.

**Cost.** A sync if something is staged, which its author would have made anyway.

**Test.** `InboxCapacityTest.pagedMessageKeepsItsSequenceNumberAfterAPowerLoss`.
