# FD123, AD10: a corrected name of a team or a list dropped its pending messages

**Found by.** The tester who tried other products' public reports here (FD123), and the tester of the operator's tools (AD10).

**Symptom.** A sync that corrected `Ridge nort` and `Everyon` made a pending alarm `refused` and an announcement `cancelled`. Neither that sync nor one that moved 31 of 40 workers asked for a confirmation.

**Cause.** An office found a group by its name in the sheet, so a new spelling removed every member and created another group. `StaffPlan` counted only the cells that became empty.

**Fix.** The sync recognizes a rename, and the group keeps its log; see [the design](../group-renames.md). It asks if at least 10 workers, and a tenth of all, lose a team or a list in any other way.

**Cost.** One header for each member. A phone with 0.5.0 keeps the old name, and gets all messages. An unattended sync that regroups many workers needs `--yes`.

**Test.** `OfficeRenameTest`; `StaffCommandsTest.sheetThatMovesManyWorkersNeedsAConfirmationAndARenameNone`. `OfficeConvergenceTest` renames whenever a team's last workers move to an unused name.
