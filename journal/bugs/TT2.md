# TT2: after a power-off, a team's message skipped a new member, and could not be resent

**Found by.** The tester of stolen devices, restores and wrong dates.

**Symptom.** The message was `delivered` with no missed member, and a resend was refused.

**Cause.** The fix of [K6](K6.md) used the confirmed time, which lags after a power-off, both to deliver to such a member and to list it.

**Fix.** The message also stores the author's date, if that differs. A member that was added between the two times is listed as missed, as in 0.5.0.

**Cost.** 5 bytes for such a message. That member still needs a resend.

**Test.** `OutdatedRosterBugTest.memberThatPrecedesOnlyTheUnconfirmedDateIsListedAsMissed`.
