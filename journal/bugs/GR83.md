# GR83: a phone with many channels misses the handshake that its probe requests

**Found by.** the fault simulator (seed 2000000400727).

**Symptom.** After two unblocks, a phone with 104 channels had answered the abandoned handshake. It probed, and took 5 h to notice the present one.

**Cause.** A contact's pair addresses are among the least likely, and so are tested only in turn, also while a probe is pending.

**Fix.** A probe ranks them like the addresses of any awaited answer.

**Cost.** Up to 20 addresses of the test budget for each pending probe.

**Test.** `PairProbeTest.nodeWithManyChannelsTestsForThePairHandshakeThatItsProbeRequests`.
