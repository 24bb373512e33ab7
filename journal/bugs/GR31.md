# GR31: removing a contact does not withdraw the handshake of its reconnection

**Found by.** An independent test of contacts, groups and restores in the candidate for 0.4.0, by a model.

**Symptom.** Message 1 left after the removal, and used up the invitation.

**Cause.** The removal withdrew only the listed channel's handshake, and ended the reconnection's channel without that step.

**Fix.** It first withdraws message 1 of every channel with that device.

**Cost.** None.

**Test.** `ReconnectionTest.removalWithdrawsTheHandshakeOfAReconnection`, `removed_reconnection_uses_up_invitation.py`.
