# GR85: a short block keeps a member of a team from the second of the restore

**Found by.** the fault simulator (seeds 2000000501243 and 2000000600279).

**Symptom.** As [GR50](GR50.md), for a team that was created in the second in which its creator restored a backup.

**Cause.** Only entries from before that second counted as older than the block.

**Fix.** That second counts too, unless the unblock is also in it: a new addition could then not be told from the lost one.

**Cost.** None.

**Test.** `ExclusionTest.blockRemovesAMemberOfATeamThatWasCreatedInTheSecondOfTheRestore`.
