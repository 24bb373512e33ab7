# TO4: deleting a transferred worker's row undid the replacement of a stolen phone

**Found by.** The tester of offices.

**Symptom.** A supervisor's held message reached the stolen phone once the office had removed the worker's row.

**Cause.** Every unsigned Retire of a removed subject counted as a departure, which a second office [waives](../office-authority.md).

**Fix.** The Retire of a replaced device has a time, and is never waived.

**Cost.** 4 bytes. A phone that is found again and enrolled at the second office stays held until the colleague declines the report. An office with 0.5.0 states no time; see [TU4](TU4.md).

**Test.** `OfficeTransferTest.otherOfficeDoesNotWaiveAReplacementThatADepartureFollows`.
