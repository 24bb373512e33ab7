# HI1: a colleague with a replaced phone kept a returned worker as departed

**Found by.** The tester of deployments under faults.

**Symptom.** A worker departed and returned. A colleague whose own phone had once been replaced refused sends to them, and held their messages and alarms.

**Cause.** The office writes to the unsigned logs of all of a colleague's devices. `FactSender` sent the present phone an earlier log's Retire, but not the Bind that undid it.

**Fix.** A worker's unsigned logs follow them whole.

**Cost.** A new phone gets every former colleague.

**Test.** `OfficeConvergenceTest.everyListedColleagueIsReachable`. It failed 32 of 60 histories with 0.5.0, for this bug and HI2, HI4, HI7 and HI8.
