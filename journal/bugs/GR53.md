# GR53: a restart leaves a handshake at an address that carriers cannot take

**Found by.** The fault simulator's `extended` seeds.

**Symptom.** A pair handshake after an unblock or a restore waited hours for its repeat (2000000001481, 2000000005176).

**Cause.** A carrier holds one envelope for each address, and had an earlier handshake there. `UnsentResets` moves such an envelope, but forgot it at a restart.

**Fix.** A start registers the unsent envelopes of each pending reset and pair handshake again.

**Cost.** 16 address computations for each such handshake and day, at a start.

**Test.** `PairHandshakeTest.handshakeThatNoPeerTakesAfterARestartMovesToAnotherAddress`.
