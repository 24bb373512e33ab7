# GR147: a restored member leaves again a team that it had removed and joined again

**Found by.** The fault simulator, seed 5095965.

**Symptom.** A member that had once restored a backup removed a team, made a backup, and joined the team again. After the restore of that backup it signed a new leave, and never saw the team.

**Cause.** A leave after a restore sets `GroupMember.decided`, so that it is signed again if a lost addition supersedes it. The next restore clears that flag, but skipped removed teams.

**Fix.** A restore clears the flag in removed teams too. The team is offered again, as one that the member had only left is.

**Cost.** If an addition that the first restore had lost arrives only after the second, it also offers the team again.

**Test.** `RestoredLeaveTest`.
