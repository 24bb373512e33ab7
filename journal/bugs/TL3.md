# TL3: namesakes in another letter case kept the bare name

**Found by.** The tester of the operator's tools.

**Symptom.** With the rows `Ram Thapa` and `RAM THAPA`, `send "Ram Thapa"` reached one of them.

**Cause.** The office compared names by the contacts' key, which keeps letter case, while the sheet's rules fold it.

**Fix.** `StaffCommands.putStaff` uses `StaffKeys.getNameKey`, and also gives an earlier namesake its ID. Two rows that 0.5.0 has stored get theirs when either changes.

**Test.** `StaffIdTest.namesakesInAnotherLetterCaseLoseTheBareName`.
