# CL3: a table was split at the wrong separator

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** With the header `#;Name` or `name;गाउँ`, whole rows became contact names.
- **Cause:** The comma was tried first, and a label's key drops all but ASCII letters and digits, so the unsplit header had the key `name`.
- **Fix:** Every separator is tried, and one whose required labels hold no other separator or lone bracket wins. Preferring the most fields fails on `name<TAB>गाउँ, जिल्ला`, and the shortest label on `Name (नाम; थर),गाउँ`.
- **Cost:** None.
- **Test:** `SpreadsheetInputTest.headerIsSplitAtItsOwnSeparatorAndEnd`
