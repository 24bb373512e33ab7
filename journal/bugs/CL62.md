# CL62: a gateway that boots with yesterday's time exceeds its cap

- **Found by:** an independent test of the clients and connectors, by a model.
- **Symptom:** Its link came up before its clock was corrected. The usage then fell to 0, and the day took 1.5 times the cap.
- **Cause:** [CL6](CL6.md) charges the bytes of a wrong date only to days that already have a record.
- **Fix:** A step to an unused day charges it what the process has transferred since that day's midnight by the new time, which is exact if the step is a correction. A step back cancels the charge.
  A first attempt carried the running process's bytes over a step forward to another day. It was reverted, because it also charged a correct day's usage to the next ([CL65](CL65.md)).
  A second attempt carried them only if, by the monotonic clock, the process had started within the new day. A wrong step of 3 h at 22:45 meets that condition too for a process of 22:00, and the gateway still paused until noon.
  At the step, the gateway cannot tell a correction from a mistake.
- **Cost:** A wrong step that is not reverted can pause the gateway, if it had a burst just before. The minutes are kept only in memory, so a restart before the correction still starts a new allowance.
- **Test:** `DataBudgetTest.correctedBootDateChargesTodayWhatWasUsedSinceTheStart`, `clockStepOverMidnightChargesTheNextDayOnlyTheBytesSinceItsMidnight`. For the restart, `DataBudgetTest.restartBeforeTheCorrectionOfTheBootDateKeepsTodaysUsage` is expected to fail.
