# GR33: accepting an invitation returns another person's contact

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** A team's creator named Dave's phone as Bob's. Accepting Dave's invitation as `dave` returned Bob's ID, and a message to that ID later reached Bob.

**Cause.** `acceptInvitation` created a reconnection of the contact with that device, although the device was unconfirmed. The contacts separated only after the handshake.

**Fix.** Under another name, an invitation of an unconfirmed device adds a contact at once. A contact with an unconfirmed device is never merged.

**Cost.** Two contacts have the device until the inviter answers, and removing one removes both. A used or withdrawn invitation leaves a contact to remove.

**Test.** `ContactIdentityTest.invitationOfAnUnconfirmedDeviceAddsASeparateContact`.
