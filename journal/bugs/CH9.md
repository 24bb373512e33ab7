# CH9: crossed invitations left a contact `invited` for ever

**Found by.** The tester of the end-to-end layer.

**Symptom.** Two people each accepted the other's invitation. One phone kept a second contact, and every message to it expired.

**Cause.** The node whose invitation was used first withdrew its own message 1, so that the two handshakes could not end each other. Nothing else told the other node who held its invitation.

**Fix.** That node states the hash of the invitation's secret in a fact, on the channel that exists. The inviter then ends the invitation as used by that device, and the contacts merge.
Restarting the handshake, only from the lower key, was rejected on paper: a late message 1 of the higher key looks like a new acceptance, and replaces the session again.

**Cost.** One fact. An inviter with 0.5.0 ignores it. A pair that 0.5.0 has already crossed has lost the hash, so its owner removes the `invited` contact.

**Test.** `CrossedInvitationTest`.
