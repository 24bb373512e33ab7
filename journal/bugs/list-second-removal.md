# list-second-removal: a list's member does not learn of its second removal

**Found by.** a reading of the code during an independent test, by a model.

**Symptom.** A member that was removed, added and removed within one receipt delay showed an active list.

**Cause.** The first status was still pending, and counted as the notice of the second removal, though it ended the earlier term.

**Fix.** A removal withdraws the pending status, and sends a new one.

**Cost.** None.

**Test.** `ExclusionTest.listMemberLearnsOfASecondRemovalWhileTheFirstIsUnacknowledged`.
