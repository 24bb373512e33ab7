# GR128: a leave with a pending message creates a contact that never connects

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** Bob wrote and left before he learned of Carol's addition. She then accepted the team, and her contact "bob" was still `connecting` after 8 days.

**Cause.** A regression of the second attempt at [GR116](GR116.md). Its flag did not say whom the pending messages were for, and Bob takes no roster entry after leaving.

**Fix.** That attempt is reverted.

**Cost.** GR116 is open.

**Test.** `LeaverMessageTest.leaverIsNoContactOfAMemberWhoseEntryItNeverReceived`.
