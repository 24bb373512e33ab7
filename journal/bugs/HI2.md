# HI2, RO2, HI4, CO4, CO6: an office's introductions were one-sided

**Found by.** The testers of deployments under faults (HI2, HI4), of an operator's season (RO2) and of the core (CO4, CO6).

**Symptom.** A contact stayed `connecting` for good, and its messages expired: after a former teammate's phone was replaced (HI2, RO2), after a move before the roster had reached one phone (HI4), and between a worker who had left the team and a teammate's new phone (CO4).

**Cause.** One phone had the other's Bind, and the other never got the matching one, so it could not recognize the handshake. A team's log does not reach a former member, and a new phone got only its present team.

**Fix.** `StaffIntroductions` introduces former teammates in both directions, unless both present phones acknowledged each other's Bind while they shared the team. One who has left the team counts as a former teammate.

**Cost.** Two facts for each pair that is separated during its roll-out, or of which one gets a new phone. The upgrade introduces once each pair that 0.5.0 has separated, since its acknowledgments may have come too late.

**Failed attempt.** The first fix introduced every pair with different `team` cells. That missed a leaver (CO4). It also saw the state between a sync's requests: renaming the teams of 1,280 workers added about 70,000 facts, and blocked the office for 19 s (CO6). [Renames](FD123.md) now move nobody, and [LM4](LM4.md) removed the cost of each pair.

**Test.** `OfficeConvergenceTest.everyListedColleagueIsReachable`. `FormerTeammateTest.workerWhoHasLeftTheTeamReachesATeammatesNewPhone`, `movingAConnectedWorkerAddsOnlyARemoveAndABind`.
