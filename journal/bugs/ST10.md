# ST10: a restored 0.2.0 backup puts a replaced phone back into a team

**Found by.** an independent test of the store, by a model

**Symptom.** Every member switched back to the lost phone.

**Cause.** The restored creator signed the backup's members at once and with the current time, which superseded every later entry.

**Fix.** It first catches up, and signs the backup's members only if no member returns a roster. They then get the lowest version, so that an entry from before the restore still wins if it appears later. Either half alone fails: waiting ends after three days, and a low version revives a member that 0.2.0 removed after the backup. Two related faults are fixed with it: a member whose channel was not open at the upgrade was dropped, and a member whose removal notice was pending never learned of it. A member's own old backup showed no fault.

**Cost.** The team's messages wait for the catch-up, as with a later backup.

**Test.** `TeamMigrationTest`
