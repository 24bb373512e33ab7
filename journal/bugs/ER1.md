# ER1: each due channel probes a full disk again (open)

**Found by.** The tester of offices, with [XO1](XO1.md).

**Symptom.** An office of 9,000 contacts on a full disk answered no frame for over 10 s. That was measured before the fixes of XO1 and [XO2](XO2.md), which do not change the cause.

**Cause.** `Scheduler.runChannel` reserves space for each due channel. Without a reserve file, each reservation writes a probe, deletes it and syncs the directory.

**Fix to try.** Keep a failed probe's result until the call ends. No fix was attempted.

**Test.** None. Two attempts to show it with 1,500 contacts on memory storage did not.
