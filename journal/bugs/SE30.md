# SE30: a member's restore hides a list's gap

**Found by.** a lead of an independent test of weeks of use across zones, by a model; shown by a unit test.

**Symptom.** A worker was added to a list, missed a message, and restored a backup or reconnected before it had the invitation. It saw no gap.

**Cause.** Each new session moved the member's first number, as only a new device needs ([SE15](SE15.md)).

**Fix.** It moves only if the contact has changed its device since the addition.

**Cost.** A member whose restore has lost the list sees a gap for the earlier messages that it lacks.

**Test.** `ListAbsenceTest.restoreOfAnInvitedMemberLeavesTheGapSinceTheAddition`.
