# TA4, TA7, TA9, TA10: the new keys and sheet rules changed what 0.5.0 had stored

**Found by.** The tester of the fixes of [HI3](HI3.md) and [FD114](FD114.md). The first three were their regressions, and no test had started from rows that 0.5.0 wrote. The tester of offices found TA7 and TA9 too, as TO1 and TO7.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| TA7 | An unchanged sheet removed the worker `17.0`, and added `17` | The sheet's reader corrected the stored spelling, and the plan matches exactly | A stored ID keeps its spelling. Every other one finds it anyway |
| TA4 | With `a17` departed, its messages and a repeated removal hit the other worker `A17` | A present row beat the exact spelling | The exact spelling wins. Two rows are joined only if their names agree too |
| TA9 | The team `Nil` was emptied, and `Kır` merged with `Kir` | Too many marks for an empty cell, and upper case for all letters | Fewer marks, and upper case only for ASCII |
| TA10 | `Wards 1,2` was split | A comma without a space always separated | A cell that the column does not explain is refused |

**Tests.** `StaffCommandsTest.storedIdWithAFractionStaysTheSameWorker` and `commaThatMaySeparateUnknownListsIsRefused`; `StaffIdTest.keysFoldKeyboardVariants`. TA4 needs two rows that only 0.5.0 can store, and was checked on real nodes of both releases.
