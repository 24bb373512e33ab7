# CH9: crossed invitations left a contact `invited` for ever

**Found by.** The tester of the end-to-end layer.

**Symptom.** Two people each accepted the other's invitation. One phone kept a second contact, and every message to it expired.

**Cause.** The node whose invitation was used first withdrew its own message 1, so that the two handshakes could not end each other. Nothing else told the other node who held its invitation.

**Fix.** That node states the hash of the invitation's secret in a fact, on the channel that exists. The inviter then ends the invitation as used by that device, and the contacts merge.
Restarting the handshake, only from the lower key, was rejected on paper: a late message 1 of the higher key looks like a new acceptance, and replaces the session again.

**Cost.** One fact. An inviter with 0.5.0 ignores it. A pair that 0.5.0 has already crossed has lost the hash, so its owner removes the `invited` contact.

**Why such a pair cannot recover.** The holder has erased the invitation's secret, its hash and its message 1, and the inviter has never seen any of them. Two histories then leave both nodes in the same state: the open invitation is the one that the holder accepted; or the owner has removed that one, and the open one is a third person's. Merging is right in the first, and gives a third person's messages to the holder in the second.
The holder could state that it has given up some invitation, and the inviter ask its owner about each open one. That was not built: a wrong answer has the same effect, and declining voids the third person's invitation.

**Test.** `CrossedInvitationTest`, whose `pairThatCrossedBeforeTheUpgradeRecovers` is expected to fail.
