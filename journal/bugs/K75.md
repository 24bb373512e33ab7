# K75: some exemptions were not counted

- **Found by:** a review of the checks' exemptions, by a model.
- **Symptom:** The documents said that the output counts each exemption, but those of K85, K87, K92 and K95 had no counter.
- **Cause:** They were changes of the model, made where no check ran.
- **Fix:** Each has an `EXEMPT_` statistic. It is counted where a check would have failed, or else where the model drops an expectation.
- **Cost:** None.
- **Test:** `SimulatorTest`
