# GR124: a slow clock gets a member's first message after a new addition refused

**Found by.** An independent test of the core through clients' requests, by a model.

**Symptom.** The author's clock was 2 minutes slow. A member that got the message before the new entry refused it.

**Cause.** The fix of [K5](K5.md) compares the author's clock with the creator's.

**Fix.** Partly fixed. A held message whose roster digest equals the recipient's was sealed after the addition, and is shown. If the rosters differ in another entry, the clocks still decide, and the message needs a resend. A margin of 15 minutes was tried: it shows a message from just before the addition, which its author sees as `refused`. A complete fix needs the version of the author's entry in each message.

**Cost.** None.

**Test.** `ReadmissionTest`, with an expected failure for different rosters; `slow_clock_refuses_readded_member.py`.

**Outcome.** Fixed by [facts](../facts.md). A copy names its author's Bind, and no clocks are compared. Test: `ReadmissionTest.teamMessageFromASlowClockIsShownIfTheRostersDiffer`.
