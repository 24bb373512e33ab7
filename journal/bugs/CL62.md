# CL62: a gateway that boots with yesterday's time exceeds its cap

- **Found by:** an independent test of the clients and connectors, by a model.
- **Symptom:** Its link came up before its clock was corrected. The usage then fell to 0, and the day took 1.5 times the cap.
- **Cause:** [CL6](CL6.md) charged the bytes of a wrong date only to days that already had a record.
- **Fix:** A step forward to another day carries over what the running process has transferred under the date that it leaves.
- **Cost:** The stale evening has released most of the cap, so a gateway with a backlog then pauses for most of the day. A restart between the transfer and the correction still starts a new allowance.
- **Test:** `DataBudgetTest.correctedBootDateChargesTodayWhatWasUsedSinceTheStart`
