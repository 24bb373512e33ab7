# ST3: after an upgrade from 0.2.0, a pending message goes to a later member

**Found by.** an independent test of the store, by a model

**Symptom.** A member that joined after a message was written got it. With a removed contact in the group, the message was `delivered` although a member never got it. Lists had both faults.

**Cause.** Release 0.2.0 stored only the number of recipients, and the migration took that many of the members that were active at the upgrade.

**Fix.** `GroupMessageMigration` takes the recipients from the receipts, a team's stored copies, the key of a list's envelopes, and earlier messages. What these leave open counts for a removed member, never for a later one.

**Cost.** Where the records leave it open, such as for an expired message after a removal, a real recipient may be missing from `message recipients` and from a resend. The message then stays unconfirmed.

**Test.** `TeamMigrationTest.pendingMessageSkipsALaterMember`, `pendingMessageAwaitsEachRecipientAfterARemovedContact`
