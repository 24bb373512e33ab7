# removed-contact-handshake: a removed contact's unsent handshake uses the invitation up

**Found by.** a reading of the code during an independent test, by a model.

**Symptom.** A worker accepted another's invitation by mistake and removed the contact at once. The inviter still connected to nobody, and the rightful holder got `invitation_used`.

**Cause.** A removal withdrew the envelopes of messages, but not those of message 1.

**Fix.** It withdraws those too. A copy that has left cannot be recalled.

**Cost.** None.

**Test.** `BlockTest.removedContactsUnsentHandshakeDoesNotUseTheInvitationUp`.
