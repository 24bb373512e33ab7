# K88: a member that was silent for a week is sent nothing, not even a removal

**Found by.** the fault simulator, and a diagnosis of its seeds by a model.

**Symptom.** After two outages, rosters stayed different until somebody wrote to the group. The simulator hid that by writing to every group before it compared them.

**Cause.** An idle group stopped all notices to a contact that had not answered for a week.

**Fix.** A team's exclusions are always repeated. Of the other notices, a silent contact has one pending at a time, whose receipt releases the rest. A back-off with pauses was rejected: a member that returns in a pause would write to the removed one. The simulator no longer writes first.

**Cost.** For each silent member, one envelope every three days, and one for each exclusion that it lacks. The former take at most a quarter of the outbox.

**Test.** `ExclusionTest.removalReachesAMemberThatWasSilentForWeeks`.
