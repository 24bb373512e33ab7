# TT7: a list that a restore had lost wrote to a removed member, and dropped the true ones

**Found by.** The tester of stolen devices, restores and wrong dates. The fix of [K8](K8.md) caused it.

**Symptom.** A member that had missed its removal returned the list first. It read the owner's next message at once, and the true member was removed when it answered an hour later.

**Cause.** A catch-up ends when all known members have answered. A lost list knows only those that have answered.

**Fix.** A lost list always has a silent member, as far as its owner can tell, so its catch-up runs to the timeout of 24 h. The list kept its mark of a lost one for good, so a second restore took lost additions without a witness. A restore of a backup that has the accepted list now clears the mark.

**Rejected.** The timeout of 72 h equals the default TTL, so a message that is written at once would expire. Undoing the offer would end every lost list again.

**Cost.** The first messages to a returned list wait up to 24 h. If only a removed member answers in that time, it reads them, as with a list of the backup, and a member that answers later must be added again.

**Test.** `ExclusionTest.lostListWaitsForOtherMembersAfterTheAnswerOfARemovedOne` and `returnedListCatchesUpAsAnyOtherAfterTheNextRestore`.
