# CH10: a missing message to a second invitation shows no gap

**Found by.** The tester of the channels.

**Symptom.** An author removes a contact, invites the same phone again, and writes two messages to the invitation. The first expires, and the recipient shows no gap.

**Cause.** Only a new device continued the invitation's stream. For a known one the handshake stated the device's own, and a recipient shows no gap of an unstated stream.

**Fix.** A known device without keys, whose own stream is unused, continues the invitation's too.

**Still open.** If the device has a channel when it uses the invitation, two streams are in use, and a handshake states only one.

**Cost.** One more write of the device's record in that case.

**Test.** `OpenContactBugTest.expiredMessageToASecondInvitationOfAKnownDeviceShowsAGap`.
