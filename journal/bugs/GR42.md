# GR42: a deleted group message stays on the disk of a member that left

**Found by.** The load of real daemons, with its record checker.

**Symptom.** The text was in the log after the deletion.

**Cause.** The member had stored a resend of it whole, in case it became a member again.

**Fix.** A group packet whose message was shown is only acknowledged.

**Cost.** None.

**Test.** `MemberStateTest.memberThatLeftKeepsNoTextOfAResendWhoseMessageItDeleted`.
