# CL35: A title was taken for a table's header

- **Found by:** an independent test of the page and the commands, by a model.
- **Symptom:** With `Contact:,Roisin` above `Supervisor,Name`, `send --to-file` wrote to the supervisors. Under `Worker,Contact`, people were named by their phone numbers.
- **Cause:** The first line with any synonym was the header, and `contact` ranked above `worker`.
- **Fix:** A label with a colon and a value is a header only if no other line is. A synonym above a line with the main name is refused. `contact` ranks last. Choosing the best-ranked line was rejected: a row with the role "Worker" would become the header.
- **Cost:** A table with `contact` and also `worker` or `full name` now uses the latter.
- **Test:** `NodeCommandsTest.titleOrPhoneColumnIsNotTakenForTheNames`, `tableWithTwoPossibleHeadersIsRefused`
