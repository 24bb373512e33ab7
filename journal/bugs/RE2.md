# RE2: a restored office made an introduction only at its next start

**Found by.** `OfficeConvergenceTest`, in 2 of 150 new seeds (90051 and 90097), as a change that nothing had marked.

**Symptom.** A full reconciliation issued two Bind facts that the incremental one had not.

**Cause.** A membership that only a lost disk has ended counts as overlapping every later one, since this disk may have sent the member later Bind facts. A worker who then joins that team needs an introduction, but an office's own facts marked no contact.

**Fix.** A restored office's Bind in a team marks all who have been in that team. Marking only its own worker, the first fix, left three of 90 further seeds failing: a departed member's Retire was as late for the newcomer.

**Cost.** At a restored office, each such addition reconciles the team's present and former members.

**Test.** Seeds 90097 and 91033 of `OfficeConvergenceTest.everyListedColleagueIsReachable`.
