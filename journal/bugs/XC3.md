# XC3: the own card does not connect after the office has replaced the neighbour's

**Found by.** The tester of contacts and offices. Still open.

**Symptom.** A phone scans a neighbour's card and then its own. If the office runs `contact replace` for the neighbour before the second arrives, the worker shows `reconnect_requested`, also with each new card, until the phone is wiped.

**Cause.** The replacement erases the unconfirmed session, which was the office's only evidence that the phone had never connected as the neighbour.

**Why it is open.** No fix was attempted. Storing that evidence is not enough: colleagues already have the Retire without the flag of [XC4](XC4.md), and may have switched to the neighbour's new phone. The office would have to state it again in each log before it binds the phone, or it would join the two workers. The refusal gives no message to a wrong reader.

**Test.** `CardTest.ownCardConnectsAfterTheNeighboursIsReplaced` is expected to fail.
