# RE2: a restored office made an introduction only at its next start

**Found by.** `OfficeConvergenceTest`, in 2 of 150 new seeds (90051 and 90097), as a change that nothing had marked.

**Symptom.** A full reconciliation issued two Bind facts that the incremental one had not.

**Cause.** A membership that only a lost disk has ended counts as overlapping every later one, since this disk may have sent the member later Bind facts. A worker who then joins that team needs an introduction, but an office's own facts marked no contact.

**Fix.** A restored office's Bind in a team marks its worker.

**Cost.** One more reconciliation of that worker.

**Test.** Seed 90097 of `OfficeConvergenceTest.everyListedColleagueIsReachable`.
