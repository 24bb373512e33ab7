# FD81: members see a group's name cut after 72 bytes

**Found by.** a test of field cases, by a model.

**Symptom.** Two groups whose Devanagari names differed in the last letter looked the same to their members.

**Cause.** A name may have 64 characters, but a notice carried 72 bytes of it.

**Fix.** A notice carries 108 bytes, which is what a list's key notice has space for, and which 0.3.0 reads too. A longer name for an own group is refused. A member's name is still cut after 72 bytes, because 0.3.0 verifies no longer entry (`OpenContactBugTest`). An attempt raised the limit to 256 bytes: an entry with a name of 90 bytes then suspended the team, because it exceeds the notice, which a leave with 72 fills exactly. The rest would need a signed notice of its own, which I did not build. A team now refuses a new member whose name is cut to that of another.

**Cost.** Names of 109 bytes or more are refused. A long name leaves a key notice space for fewer ended terms.

**Test.** `GroupInvitationTest`; `field-81-group-name-truncated.py`.

**Outcome.** Fixed by [facts](../facts.md). A name takes all the space that its Bind leaves, typically 90 bytes, and ends in an ellipsis if it is cut. Test: `FactTest.nameIsWholeOrEndsWithAnEllipsis`.
