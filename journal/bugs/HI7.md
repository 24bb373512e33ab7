# HI7, CO3, CO5: a former team's Retire had no order against the office's other logs

**Found by.** The tester of deployments under faults (HI7), and the tester of the core (CO3, CO5).

**Symptom.** A phone that was replaced, moved to another team and found again stayed `replacement_reported` in the former team, so the supervisor never saw its alarm.

**Cause.** Only a Bind in the same log undid a Retire, and a team's log does not follow a former member.

**Fix.** An office's team facts carry their time. A later Bind of the same subject and device, in any log of that office, outdates the Retire for good. A team's Bind is no offer once the office has bound another device later. A Retire of 0.5.0 has no time, and yields to a later Bind that follows an earlier fact about that device.

**Cost.** Four bytes in a team's Retire and Remove. If the office's clock steps back between the two facts, the hold stays until the next Bind. A phone with 0.5.0 keeps the hold.

**Failed attempt.** The first fix hid the Retire while any updated log had an active Bind. An earlier Bind then hid the report of a theft (CO3). At a departure the Retire came back in force, and led a colleague to a stolen phone in the former team's log (CO5). Naming the team's Retire as a parent of the unsigned Bind would need no clock, but a superseded Bind is never sent.

**Test.** `OfficeConvergenceTest.everyListedColleagueIsReachable`. `FormerTeammateTest.teamsRetireHoldsAPhoneThatAnEarlierIntroductionBinds`, `departureDoesNotSwitchBackToAPhoneInAFormerTeamsLog`.
