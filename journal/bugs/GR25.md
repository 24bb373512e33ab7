# GR25: a second invitation with a 0.3.0 phone ends its working contact

**Found by.** An independent test of contacts, groups and restores in the candidate for 0.4.0, by a model.

**Symptom.** The 0.3.0 phone listed two established contacts, and messages to the first never arrived, also after its upgrade.

**Cause.** The reconnection ended the old session whatever the peer's release.

**Fix.** Handshakes carry tag 30. Without it, both contacts stay, as in 0.3.0 (`Reconnections.staysInUse`). The probe after an unanswered reply is now limited to a duplicate that a team or an introduction made, because 0.3.0 may compare it with its other contact and start over. Rejected: listening on the old session after a merge, because receipts and message IDs belong to one session.

**Cost.** One byte in each handshake. If the 0.3.0 phone had removed its first contact, this node keeps a dead one beside the new, as 0.3.0 did. One of the 0.3.0 phone's two contacts still ends if this node accepts under the contact's own name, or if a team or an introduction made the first and the reply is unanswered for 2 h.

**Why the rest stays.** 0.3.0 sends the same handshake whether it keeps, has removed or has replaced its first contact. So this node cannot tell a dead first session from an idle one. Under the contact's own name the owner asks for one contact, and a contact has one session; keeping the old one would leave the usual case, a dead first session, unrepaired.

**Test.** MixedReleaseReconnectionTest (deleted in 544dba20) (its case for the same name is expected to fail), `reconnection_with_0_3_0_phone.py`.

**Outcome.** Gone: release 0.5.0 does not talk to 0.3.0.
