# GR84: a probe in the second of an abandoned reply is ignored

**Found by.** the fault simulator (seed 2000000600764).

**Symptom.** An unblock crossed a second invitation. The two ends kept different sessions until the next repeat, half a day later.

**Cause.** The inviter replied to the invitation, switched to the pair handshake, and probed, all in one second. The contact takes a packet that is no later than the session's last for stale.

**Fix.** Such a probe is repeated a second later, as a pair handshake already is. So are the handshakes of two phones that unblock each other in one second, each of which the other takes for stale (seed 2000000702450), and a handshake in the second of a restart, which forgets the time of the last packet (seed 2000000800363).
Repeating every probe that shares a second with another packet was undone: most responders of a slow network probe along with their reply.

**Cost.** Two envelopes in that case.

**Test.** `PairProbeTest`.
