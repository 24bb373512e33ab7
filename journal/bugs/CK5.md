# CK5: a handshake from a late date makes the next invitation fail

**Found by.** the simulator, seeds 2000000000174 and 2000000000328, when its conversations got wrong dates

**Symptom.** After an inviter had answered under a date some hours ahead, a second invitation between the two left each end with another session. No message passed until that date.

**Cause.** The acceptor dropped the new answer as older than the inviter's latest use of the first session, and ignored the probes for the same reason.

**Fix.** A use that is dated in the future outdates no answer. The acceptor takes the new session, and sends a reset to confirm it, as it does for two uses in one second.

**Cost.** One reset in that case.

**Test.** `WithdrawnDateTest.secondInvitationConnectsAfterAHandshakeFromALateDate`
