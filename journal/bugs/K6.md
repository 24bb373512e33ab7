# K6: a member whose addition the author had not heard of gets no message and no state

**Found by.** the fault test with real daemons.

**Symptom.** The member was missing from the recipients.

**Cause.** An author writes to the roster that it has.

**First fix (0.4.0).** A member that was added over 15 minutes before the writing was listed as `cancelled`, and a resend reached it. It did not get the message by itself, because only two clocks order the addition and the writing.

**Fix.** That member now gets the message, unless the creator is untrusted or the member has been removed since. The proof against that needs a clock that is wrong by more than nodes tolerate, whereas the loss happened in plain use.

**Failed attempt.** With the author's wall clock as the time of writing, 7 of about 800 simulator seeds showed a later member an earlier message, in those that I traced because the author's date was ahead. A time without the clock's jumps still failed 1 of 1,200. It is now the confirmed time, and an author's own Bind never counts.

**Cost.** The confirmed time lags after a phone has been off, and a member that was added within that lag is only listed ([TT2](TT2.md)). A creator whose clock is over 15 minutes behind, which a thief can arrange, lets a new member read the team's messages of that span that have not expired. A member that was added in the 15 minutes before the writing still misses the message. A `delivered` message becomes `sent` again when its author learns of the member.

**Test.** `OutdatedRosterBugTest.messageReachesAMemberThatItsAuthorHadNotHeardOf`, `MemberStateTest`.
