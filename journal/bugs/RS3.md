# RS3: a colleague at two offices showed `row_deleted` (fixed)

**Found by.** The tester of the fixes of [TV1](TV1.md), from the code.

**Symptom.** The later of two offices deleted the worker's row. A colleague at both was reported as unreachable, and still received alarms.

**Cause.** A colleague counted only as one of the later office.

**Fix.** After a deletion, a colleague counts as one of another office that has both rows. It shows `former_office` unless the owner has confirmed that office, like its other staff.

**Test.** `AlarmRecipientTest.colleagueOfTwoOfficesIsReportedOnlyAfterBothDeleteTheRow`.
