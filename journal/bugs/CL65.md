# CL65: a clock step over midnight charges a whole day's usage to the next day

- **Found by:** an independent test of the gateways, by a model.
- **Symptom:** At 22:45 UTC a gateway's clock was set 3 h ahead, and corrected at once. The next day started with the previous day's 450 kB, the gateway paused until noon, and a message expired. Correcting a slow clock after midnight did the same.
- **Cause:** A regression of the first attempt at [CL62](CL62.md), which carried over all the process's bytes of the date that the step left, also if that date was correct.
- **Fix:** That attempt is reverted. CL62's later fix charges only the bytes since the new midnight, and cancels that at a step back.
- **Cost:** See CL62.
- **Test:** `DataBudgetTest.revertedClockStepOverMidnightChargesTheNextDayNothing`
