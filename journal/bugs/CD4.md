# CD4: a teammate that departs before a wrong card is corrected keeps the wrong name

**Found by.** `TwoOfficeConvergenceTest.wrongCardsJoinNoWorkers`, seed 1079. Still open.

**Symptom.** Asha has the Bind of Chandra's phone to Bina's row, and the office deletes Asha's row before the correction reaches her. A second office then puts Asha and Chandra in one team. Asha's contact `Bina` is Chandra's phone, in both directions.

**Cause.** An office tells a removed worker nothing, so Asha never gets the Retire of [XC4](XC4.md). She would not learn of a stolen phone either.

**Why it is open.** No fix was attempted. Her facts are those of one worker whom two offices name differently. Holding each such contact would stop right messages, and a fact to a removed worker needs the keys that the office has erased.

**Test.** `MisboundDeviceTest.teammateThatDepartsBeforeTheCorrectionKeepsBothWorkersApart` is expected to fail.
