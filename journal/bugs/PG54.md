# PG54: a relay had a warning without a visible reason

- **Found by:** an independent test of the pages, by a model.
- **Symptom:** One that lacked a network file for 6 days showed `warning`, with every visible column `ok`.
- **Cause:** The checks returned only a state. The reader had to compare a column at the table's far end with the current serial number.
- **Fix:** Each check adds its reason. The text has them in a last column, so that the others keep their index, the page in a table of their own, and JSON as `reasons`.
- **Cost:** None.
- **Test:** `RelayHealthTest.warningStatesItsReasonInEachOutput`
