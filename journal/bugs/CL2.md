# CL2: an unclosed quote dropped a table's later rows

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** `send --to-file` skipped every name after `Bimal,"lives by the ford`, and exited with 0.
- **Cause:** FastCSV 4.0.0 ends an open quoted field at the end of the file without an error.
- **Fix:** FastCSV 4.4.0 with `allowUnclosedQuote(false)`. The error names the line on which the bad row starts. Two stray quotes that happen to form a valid multi-line cell cannot be told from one.
- **Cost:** None.
- **Test:** `SpreadsheetInputTest.unclosedQuoteStopsTheCommandAndNamesItsLine`
