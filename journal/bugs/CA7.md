# CA7: peers that do not answer fill the encounter table

**Found by:** an independent test of the carrying core, by a model.

**Symptom:** A node with 200 listed peers out of range met nobody.

**Cause:** Each dial took one of the 32 slots before any answer, and took it again at its timeout.

**Fix:** `Node.dialPeer` takes a slot only once the peer answers. An incoming handshake that is never completed can be replaced after 2 s, like an
idle link.

**Cost:** Every listed peer is now dialed all the time, with one socket each.

**Test:** `UdpEndpointTest.peersThatDoNotAnswerLeaveTheEncounterTableFree`,
`EncounterFaultTest.unansweredDialsTakeNoSlot` and `dialThatIsAnsweredAtTheLimitEnds`.
