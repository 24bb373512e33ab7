# GR126: a node that first runs three days after its restore never asks for its teams' rosters

**Found by.** The fault simulator, seed 2000000905465.

**Symptom.** The restored creator of an idle team kept listing its only other member, which had left.

**Cause.** The wait for the members' answers is timed from the restore. The first scan found it over, and ended it before it had asked anybody. A member that has left sends nothing by itself.

**Fix.** The scan that ends the wait by its timeout still asks each member that this process has not asked.
Timing the wait from the first scan was not built: a group message could then wait beyond the stated limit.

**Cost.** After a restart across the timeout, one more question to each member that has not answered. A message that is written before the answers arrive follows the backup's roster, as after any such timeout.

**Test.** `LateStartAfterRestoreTest`.
