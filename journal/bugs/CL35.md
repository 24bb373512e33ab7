# CL35: A title was taken for a table's header

- **Found by:** an independent test of the page and the commands, by a model.
- **Symptom:** With `Contact:,Roisin` above `Supervisor,Name`, `send --to-file` wrote to the supervisors. Under `Worker,Contact`, people were named by their phone numbers.
- **Cause:** The first line with any synonym was the header, and `contact` ranked above `worker`.
- **Fix:** `contact` ranks last. The first possible header stands if each later one has only a weaker synonym, as a role "Worker" under "Name" does. A label with a colon and a value yields to a later "Name". Every other pair is refused. A first fix skipped any such label; a second independent test, by a model, showed that a row then became the header under `Name:,Role`.
- **Cost:** A table with `contact` and also `worker` or `full name` now uses the latter. One headed `Contact` with a cell "Worker" in its first 20 lines is refused, so the second test's script, which expects a send, exits with 1.
- **Test:** `NodeCommandsTest.titleOrPhoneColumnIsNotTakenForTheNames`, `tableWithTwoPossibleHeadersIsRefused`
