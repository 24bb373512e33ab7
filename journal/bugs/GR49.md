# GR49: crossed first invitations with a 0.3.0 phone repeat messages

**Found by.** An independent test of mixed releases, by a model.

**Symptom.** The 0.3.0 phone showed a message under both of its contacts, and nothing that it wrote to one of them arrived.

**Cause.** This node merged a contact whose invitation was still unanswered, and gave up a session that 0.3.0 keeps.

**Fix.** Such a contact stays too if the handshake lacks tag 30 (`Reconnections.staysInUse`).

**Cost.** Two contacts for that phone, as between two 0.3.0 phones.

**Test.** MixedReleaseReconnectionTest.crossedFirstInvitationsKeepBothContactsOfTheEarlierRelease (deleted in 544dba20).
