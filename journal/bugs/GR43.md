# GR43: a second invitation in transit at an upgrade ends the first contact

**Found by.** An independent test of upgrades, by a model.

**Symptom.** One phone had two established contacts and the other one. Messages to the first never arrived.

**Cause.** Message 1 was from 0.3.0, so the inviter kept both contacts. Its reply had tag 30, so the upgraded holder merged them.

**Fix.** A first handshake has tag 30 only if its sender keeps no other working contact of that device.

**Cost.** Both phones keep two contacts, as on 0.3.0, until the next reconnection.

**Test.** MixedReleaseReconnectionTest.deviceThatIsUpgradedDuringTheHandshakeKeepsTheFirstSession (deleted in 544dba20).
