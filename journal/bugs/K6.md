# K6: a member whose addition the author had not heard of gets no message and no state

**Found by.** the fault test with real daemons.

**Symptom.** The member was missing from the recipients.

**Cause.** An author writes to the roster that it has.

**Fix.** Once the entry arrives, a member that was added over 15 minutes before the writing is listed as `cancelled`, and a resend reaches it. It is not sent the message by itself: no packet orders the addition and the writing, so only two clocks do. An addition before the writing, and one after it by a creator whose clock is behind, give every node the same packets and times. Any rule that sends the message in the first case therefore shows a new member an earlier message in the second, and no complete fix exists.

**Cost.** None.

**Test.** `MemberStateTest`. `OutdatedRosterBugTest.messageReachesAMemberThatItsAuthorHadNotHeardOf` is expected to fail.
