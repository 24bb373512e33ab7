# TT8: a member whose addition the reporter had not heard of never got the freeze

**Found by.** The tester of stolen devices, restores and wrong dates.

**Symptom.** The new member's team showed no problem, and it wrote to the phone that the thief added days later.

**Cause.** The reporter cannot tell that member from the thief's phone, so it tells it nothing. The members that knew better did not pass the report on.

**Fix.** A member that has raised a report's head forwards the report, and its withdrawal, to the members that were added between the two heads.

**Rejected.** Forwarding under the reporter's name would let any member forge a withdrawal, or a report that prevents its own removal. Forwarding to all members costs a notice for each pair.

**Cost.** One notice from each such member to each such addition. If no other member had the addition before the report, all of them hold the new member, and none tells it. The thief can remove the reporter, or the only forwarder, from the new member's roster.

**Test.** `TeamFreezeTest.reportAndWithdrawalReachAMemberThatTheReporterLacked`.
