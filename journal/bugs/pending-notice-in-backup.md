# pending-notice-in-backup: a restored creator does not regain a member whose removal is pending in the backup

**Found by.** the fault simulator (seed 74936), once it no longer wrote to every group before its check ([K88](K88.md)).

**Symptom.** The member was removed, and added again after the backup. The restored creator kept it removed, while the member showed an active team.

**Cause.** The creator answers such a member with the removal, which the member answers with the later entry. That notice was still pending in the backup, so no new one was sent, and the member only acknowledged the old ID.

**Fix.** A restore cancels the pending notices of groups, which send those that are due under new IDs.

**Cost.** Those notices travel again.

**Test.** `ExclusionTest.restoredCreatorRegainsAMemberWhoseRemovalIsPendingInTheBackup`.
