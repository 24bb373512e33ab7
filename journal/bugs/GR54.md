# GR54: a pair handshake in the second of the last packet waits for its repeat

**Found by.** The fault simulator's `extended` seeds.

**Symptom.** A block and an unblock left the contact `connecting` for hours (2000000002669).

**Cause.** Times have whole seconds, so the contact took message 1 for one from before the ended session's last packet.

**Fix.** Such a handshake is repeated after 1 s. Delaying the first send instead made a direct exchange in that second fail.

**Cost.** One more envelope. The time of the last packet is not stored, so a restart within that second still waits.

**Test.** `PairHandshakeTest.unblockInTheSecondOfTheLastPacketConnects`.
