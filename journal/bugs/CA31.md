# CA31: a node that ends its encounters is unreachable over UDP for 10 s

**Found by.** `tools/fault-test`, as 49 `undelivered` and `missing_receipt` in 1 of 85 short runs on a busy machine.

**Symptom.** A phone in range of both its contacts exchanged nothing with them for 10 s of the calm phase, which is as long as a short encounter.

**Cause.** A fix in another zone and a new network file end a node's encounters, and nothing told the peers. A dialer stayed on the dead link until its timeout. So did a listener, which ignores the next handshake if a forwarder gives it the same source address.

**Fix.** The node sends each peer a close frame. It is a frame that release 0.3.0 already closes the link on. An evicted peer gets none, because it would return at once and evict the next.
The first version also sent it to relays, which could then tell a new stay from a departure; a review by a model found that. A phone now sends it only to a peer with the worker key ([CA38](CA38.md)), so a relay that dials still waits 10 s.

**Cost.** One datagram of 18 bytes. The peer learns of the end at once, and not from its unanswered probes. If the frame is lost, the timeout applies as before.

**Test.** `StaticPeerTest.peerLearnsThatANewStayHasEndedTheEncounter`, `CloseFrameTest`.
