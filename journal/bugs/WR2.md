# WR2: a teammate stays `connecting` after two replacements and several transfers (open)

**Found by.** `TwoOfficeConvergenceTest`, in 1 of 150 new histories (seed 7082). It also fails without the reports of [HI6](HI6.md).

**Symptom.** A worker's third phone and a teammate are in one team. The new phone shows the teammate as `connecting` two days later, and lacks their messages. The teammate sees no problem.

**Cause.** Unknown. The teammate has left the office that made the replacements between them, so its contact may still have the second phone.

**Test.** `TwoOfficeConvergenceTest.teammateReachesAPhoneAfterTwoReplacementsAndTransfers` is expected to fail.
