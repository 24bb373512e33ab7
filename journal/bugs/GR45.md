# GR45: a member with part of the roster is told that it is removed

**Found by.** An independent test of teams, by a model.

**Symptom.** Its sends were refused, and its pending messages ended as `refused`.

**Cause.** A roster with the invitation's number of entries and none for this device meant a replacement. Entries of later members can make up that number.

**Fix.** Only entries up to the invitation's version count for that, unless this device had an entry, or another device now has its member ID. I left the count for other purposes: an entry that is replaced later would make a complete roster incomplete again.

**Cost.** A member's second phone that is replaced before its own entry arrives is not told so.

**Test.** `GroupInvitationTest.laterEntriesThatOvertakeAMembersOwnAreNoRemoval`; `partial_roster_reports_false_removal.py`.
