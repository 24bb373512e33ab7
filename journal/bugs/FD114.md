# FD114, FD115, FD116, FD118: a sheet as people save it gave other teams and lists

**Found by.** The tester of the field cases.

**Symptom and cause.** Each rule knew only a few English forms.

| ID | Symptom | Fix |
|---|---|---|
| FD114 | `lists` was split at every comma, and not at line breaks or other scripts' semicolons | `ListCells` decides a comma by the rest of the column, and refuses a cell that could be either. Never splitting at commas would have silently changed the sheets that rely on it |
| FD115 | The name `Na` was an empty cell, while `All;n/a` made a list `n/a` | Title case is a name, a row's name beats a mark, marks apply to each list, and an ID may not be one |
| FD116 | `#N/D` or `Err:502` became a team | The pattern describes the form of the errors, and lists none |
| FD118 | `17` and `१७`, or two apostrophes, made two teams | `StaffKeys` folds all digits, dashes, quotes and the Arabic and Romanian letter variants |

**Cost.** A team such as `#NORTH` is refused as an error.

**Tests.** Four in `StaffCommandsTest`, from `listsAreSplitAtEverySeparatorAndANameKeepsItsComma` on.
