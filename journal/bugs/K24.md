# K24: a message repeats if a clock is set back around a restore

**Found by.** The project's own fault tests and reviews.

**Symptom.** The lost disk had shown a message that was dated after the restore, and the restored node showed it again.

**Cause.** "Before the restore" was decided by two wall clocks.

**Fix.** In part. A restored node refuses a message that left before its sender knew of the restore, if it arrives dated over 15 minutes ahead. It remembers that time for later copies. A message that first arrives once the clock has caught up can still repeat.

My first version refused everything up to the latest time of any clock that the node had seen ahead, its own included. Seeds 920624 and 920781 showed that this refuses messages written under right clocks, which the simulator requires.

I also built the complete rule, which refuses every such message whatever its time, and so covers [K25](K25.md). It refuses all that contacts write in the hours or days until a reset reaches them, also with right clocks. 21 unit tests that require those messages failed, and so did the simulator's liveness check in 6 of 900 seeds. The real-daemon test allows no such refusal either. I withdrew it instead of weakening those checks. No rule by times can be complete: "written before the restore under a clock that was ahead" and "written after it" give the same packet.

**Cost.** Seeds 920001..922000 report 68 refusals for 17,421 deliveries, with and without the rule. A sender whose clock is over 15 minutes ahead now gets a refusal where it got a delayed delivery. Messages have 5 more bytes for 7 days after a restore.

**Test.** messageFromBeforeAClockWasSetBackIsRefused (since f9dde649: `RestoreRepeatTest.messageFromBeforeAClockWasSetBackIsNotHandedOutAgain`); messageThatArrivesAfterAClockHasCaughtUpIsNotShownAgain (since f9dde649: `RestoreRepeatTest.messageThatArrivesAfterAClockHasCaughtUpIsNotHandedOutAgain`) is expected to fail.

**Outcome.** Fixed by [message identities](../message-identity.md). The keys and the sender's mark decide a possible duplicate, and no time does. Test: `RestoreRepeatTest.messageThatArrivesAfterAClockHasCaughtUpIsNotHandedOutAgain`.
