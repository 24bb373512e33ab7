# CL62: a gateway that boots with yesterday's time exceeds its cap (open)

- **Found by:** an independent test of the clients and connectors, by a model.
- **Symptom:** Its link came up before its clock was corrected. The usage then fell to 0, and the day took 1.5 times the cap.
- **Cause:** [CL6](CL6.md) charges the bytes of a wrong date only to days that already have a record.
- **Fix:** None. A first attempt carried the running process's bytes over a step forward to another day. It was reverted, because it also charged a correct day's usage to the next ([CL65](CL65.md)).
  A second attempt carried them only if, by the monotonic clock, the process had started within the new day. A wrong step of 3 h at 22:45 meets that condition too for a process of 22:00, and the gateway still paused until noon.
  At the step, the gateway cannot tell a correction from a mistake.
- **Cost:** Such a day can exceed the cap. Set the clock before the gateway starts.
- **Test:** `DataBudgetTest.correctedBootDateChargesTodayWhatWasUsedSinceTheStart`, which is expected to fail.
