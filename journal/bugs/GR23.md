# GR23: an invitation sends a contact's withheld private messages to another person

**Found by.** An independent test of contacts, groups and restores in the candidate for 0.4.0, by a model.

**Symptom.** A team's creator named Dave's phone as Bob's new one. Alice did not confirm it, but invited Dave under his own name. Dave got her waiting messages to Bob.

**Cause.** The reconnection cleared the `UNCONFIRMED` restriction. The invitation shows that the key is Dave's, not that it is Bob's.

**Fix.** The invited contact keeps the device, and the unconfirmed contact gives it up and waits for its next one (`ContactManager.releaseUnconfirmedDevice`). Accepting the invitation under the contact's own name still confirms the device. Rejected: merging with the restriction kept, because either decision would then send one person's messages to the other; and returning to the earlier device, which may be stolen.

**Cost.** If the phone really is Bob's, Alice has two contacts until she runs `contact replace bob`, and can no longer decline to return to his earlier phone.

**Test.** `ReconnectionTest.invitationDoesNotConfirmTheDeviceThatATeamNames`, `invitation_releases_withheld_messages.py`.
