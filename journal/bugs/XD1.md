# XD1: a date that is corrected in two steps revives an expired message (open)

**Found by.** The simulator's seed 811372 at 55e9c2f9, the one violation in 5,000 new seeds.

**Symptom.** A message was written under a date a year ahead, and its 72 h passed. The date was corrected to 37 h ahead, and then to the right one. The message arrived 125 h after its writing.

**Cause,** by the code and the trace. `AttemptDates` keeps such a message expired by dating it to expire at the moment of the correction. If that date is still ahead, the second step back puts the expiry in the future.

**Rejected.** An earlier expiry: for any margin, a larger second step revives it.

**To try.** Store that the attempt has ended, whatever the date. `restoreDate` must still undo that for a clock that was set back by mistake. [TT6](TT6.md) has the same need.

**Test.** `WithdrawnDateTest.correctionInTwoStepsRevivesNoMessage`, expected to fail.
