# CL6: a stale date refunds a gateway's usage

**Found by:** an independent test of the clients and connectors, by a model.

**Symptom:** Two restarts with the previous day's date let a gateway spend 2.4 times its cap.

**Cause:** Any change of the day zeroed the usage, and the file had one day.

**Fix:** The file keeps four days. The usage carries over when the date goes back, or steps to a day that has had usage ([CA23](CA23.md) limits that). Refusing to go back was
rejected: one date in the future would have stopped the gateway until then.

**Cost:** A date that jumps to an unused future day still starts that day's allowance, since the gateway may have been off ([CL62](CL62.md)).

**Test:** `DataBudgetTest.wrongDateRefundsNothingAndCostsNoLaterDay`.
