# CL10: a wrapped header cell became a contact

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** The header `Name,"Phone<LF>number"` made a contact `number"`.
- **Cause:** The header was read and skipped as a line, not as a CSV record.
- **Fix:** Only the title is skipped by lines; the header is the first record.
- **Cost:** None.
- **Test:** `SpreadsheetInputTest.headerIsSplitAtItsOwnSeparatorAndEnd`
