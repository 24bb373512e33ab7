# HI8: a colleague that missed one return of a worker held that worker for good

**Found by.** The tester of deployments under faults.

**Symptom.** A colleague's phone was off while a worker returned, departed and returned again. It kept `departed`.

**Cause.** Only a Bind that named a Retire as its parent undid it. That Bind was superseded, and such a fact of an unsigned log is never sent.

**Fix.** Any later Bind of the same device and incarnation undoes the Retire (merge rule 2).

**Cost.** None. A phone with 0.5.0 keeps the hold.

**Test.** `OfficeConvergenceTest.everyListedColleagueIsReachable`.
