# TU2, TU6, TU7: three regressions of renames and of the sheet's new rules

**Found by.** The tester of the upgrade's fixes.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| TU2 | A send to the ended list `Supervisors` reached `Everyone` | Each request of 250 rows guesses renames from its part of the sheet, and the office kept the old name as an address | The office refuses the old name, as 0.5.0 did. A wrong guess then only continues a history. Trusting the command's plan alone would have left programs that send one row at a time |
| TU6 | The upgrade voided the printed card of a returned worker | [The repair](HI3.md) replaced the invitation, assuming the old phone | It keeps the invitation. The next sync prints it again with the old phone's tag |
| TU7 | `Na`, meant as an empty cell, became one team | [FD115](FD114.md) read title case as a name | It is a name if a worker or a village has it, and is otherwise refused |

**What remains.** `Everyone;Health, Water` was three lists in 0.5.0, whose manual named only `;`, and is now two. The plan shows that change.

**Tests.** `OfficeRenameTest`, the stored office of 0.5.0, and `StaffCommandsTest.namesThatResembleAnEmptyCellAreKept`.
