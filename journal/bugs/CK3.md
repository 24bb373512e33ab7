# CK3: a jump of the date ends a group's timers

**Found by.** the audit of the wall clock, by a model

**Symptom.** A restored member stopped waiting for the members' answers, and could write to a member that had been removed since its backup. By the code, a leaver's keys were erased before its last messages.

**Cause.** Both timers compared wall clock readings, and also ended when the clock went back.

**Fix.** They count uptime and downtime, but no jump, and start again after a correction.

**Cost.** None.

**Test.** `WithdrawnDateTest.lateDateDoesNotEndTheWaitOfARestoredMember`
