# GR56: a probe from a clock that was ahead restarts a channel at each start

**Found by.** A load test, by a model.

**Symptom.** An established contact became `connecting` after a restart.

**Cause.** Carriers keep a probe, and a node remembers a handled one only in memory. Later packets did not make it stale, because the corrected clock dated them earlier.

**Fix.** The channel stores the hashes of the latest 8 probes that were dated in the future, and refuses them. Rejected: refusing every probe with that root key or an earlier time, which a restored contact needs.

**Cost.** One byte in the channel record, and 8 for each such probe. A probe that arrives for the first time still starts one handshake.

**Test.** `PairHandshakeTest.probeFromAClockThatWasAheadStartsOnlyOneHandshake`.
