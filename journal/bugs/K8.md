# K8: a list's owner does not get a lost list back, and its members never learn that

**Found by.** the documents of 0.3.0.

**Symptom.** After the owner restored a backup from before a list, its members showed an active list that nobody could write to.

**Cause.** The list's signature key and members are only on the owner's lost disk, and the owner ignored the members' status.

**Fix.** The owner answers that status with the end of the membership, as it does for a lost addition. Recovering either is not possible: "added" and "added, then removed while the member was away" leave the same disks.

**Cost.** None.

**Test.** `ExclusionTest.ownerThatHasLostAListEndsItsMemberships`. `OpenRestoreBugTest.listMemberAddedAfterTheBackupSurvivesARestore` is expected to fail.
