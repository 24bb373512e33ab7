# K8: a list's owner does not get a lost list or its later members back

**Found by.** The documents of 0.3.0.

**Symptom.** After the owner restored a backup from before a list, its members showed an active list that nobody could write to. From 0.4.0 the owner ended those memberships, and also those that it had added to a list after the backup.

**Cause.** "Added" and "added, then removed while the member was away" leave the same disks at the owner and at that member. This entry called a recovery impossible for that reason. But the list's first 8 members keep its removals, and the owner already relies on them for the members of its backup.

**Fix.** A returned addition stays if one of those witnesses that precedes it has answered. Until then it waits, and at the end of the catch-up it is removed as before.

**Still open.** A whole lost list ends. It was offered to its owner at first, as a lost team is, but then wrote to a removed member ([TT7](TT7.md)), so that part is undone.

**Cost.** A removal that has reached neither the member nor the witness is undone, as it is for a member of the backup. Members whose contact the backup lacks do not return, so the simulator keeps its exemption for lost additions.

**Test.** `OpenRestoreBugTest.listMemberAddedAfterTheBackupSurvivesARestore`, `RestoredCreatorRosterTest.lostAdditionDoesNotReadmitAListMemberThatHasMissedItsRemoval`. `OpenRestoreBugTest.lostListIsOfferedToItsOwnerWithoutItsRemovedMembers` is expected to fail.
