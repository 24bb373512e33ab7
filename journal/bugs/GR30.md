# GR30: accepting an offered phone that is already a contact leaves a dead second contact

**Found by.** An independent test of contacts, groups and restores in the candidate for 0.4.0, by a model.

**Symptom.** Alice invited Bob's offered new phone as `bob new`, and then accepted the offer. `bob` never connected.

**Cause.** The acceptance started the introduction's handshake, which a phone that already knows Alice ignores.

**Fix.** If another contact has the offered key, the two merge and connect by a pair handshake (`ContactManager.acceptReferral`). Rejected: moving the working session, whose message numbers would collide with the other contact's.

**Cost.** One handshake. The contact is listed under the invitation's name, and both names work.

**Test.** `ReconnectionTest.acceptedOfferMergesTheContactThatHasItsDevice`, `offer_accepted_after_invitation_never_connects.py`.
