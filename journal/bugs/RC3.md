# RC3: a simulated team message stayed queued for one member (a case of K39)

**Found by.** The tester of the record, with `simulate --seeds 8529247` on 0.5.0. It was the only violation in 20,000 default seeds.

**Symptom.** A team message stayed `QUEUED` for one member, in a run with a restore, a replaced phone and a block.

**Cause.** By that release's trace, the creator restored a backup without the team, and met no member for four days. One member then returned the team, and the other had blocked the creator. The [catch-up](K39.md) waits a day for that one, from the team's return.
The simulator allows the day only from the restore, and checked 12 h after the return. The message was late, not stuck.

**Fix.** None: the wait keeps a removed member from reading. The checker is unchanged, so such a seed would still be reported.

**Test.** `OpenRestoreBugTest.messageToAReturnedTeamLeavesWithinADay` repeats the history, and shows both the wait and the delivery.
