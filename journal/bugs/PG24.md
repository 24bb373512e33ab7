# PG24: Fractional trips are reported as an unknown name

**Found by:** an independent test of the pages, by a model.

**Symptom:** `Ford (0.3)` gave "no row has that name".

**Cause:** A route that did not parse was taken to be a name.

**Fix:** If the text before the bracket is a name, the error asks for a whole number.

**Cost:** None.

**Test:** `RelaySpreadsheetTest.errorNamesTheCause`.
