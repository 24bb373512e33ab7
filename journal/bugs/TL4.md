# TL4: `contact unblock` put a departed worker's row back

**Found by.** The tester of the operator's tools.

**Symptom.** An office unblocked a departed worker in order to write to them privately. They were in their team and their list again, until the next sync.

**Cause.** A removed contact keeps its row, and an accepted contact with a row is a present worker.

**Fix.** The unblock is refused, and names the two ways: add the row, or create an ordinary invitation. Dropping the row instead would stop the Retire facts that colleagues have yet to get.

**Cost.** The private conversation is a new one.

**Test.** `OfficeTest.unblockDoesNotPutADepartedRowBack`.
