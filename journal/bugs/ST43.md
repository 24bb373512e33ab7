# ST43: the team messages of a member that had removed the creator on 0.2.0 stay `sent`

**Found by.** An independent test of the store, by a model.

**Symptom.** After the upgrade, every other member had each new message, which stayed `sent` with a nameless `queued` recipient.

**Cause.** That release erased a removed contact without messages, and left its member in the team. A member without a contact counted as a recipient until the signed roster was complete, and this node never gets that roster ([ST44](ST44.md)).

**Fix.** A member with neither a contact nor an entry counts as blocked, like one whose removed contact is still stored. That also covers any other removed member before the roster arrives.

**Cost.** None.

**Test.** `TeamMigrationTest.messageOfAMemberThatHadRemovedTheCreatorIsDelivered` and `messageBeforeTheSignedRosterDoesNotAwaitARemovedContact`. The first passed without the fix until it deleted the creator's messages, which keep the contact's record.
