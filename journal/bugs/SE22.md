# SE22: a responder that starts a pair handshake ignores the introduction's handshake

**Found by.** an independent test of weeks of use across zones, by a model.

**Symptom.** The initiator's first messages were lost or days late if the responder had ended a trip within a week, or moved after accepting.

**Cause.** The fix of [SE16](SE16.md) replaced the wait for message 1 by a pair handshake, although message 1 and its early chain may still arrive.

**Fix.** The responder does both. From message 1 it takes only the early chain and the initiator's zones. Its own handshake goes on, since the initiator yields to a pair handshake;
answering message 1 too would leave each side in another session. A narrower test for a move was rejected: the record does not tell a former home from a former trip, and no test can know what will arrive.

**Cost.** The addresses of the invitation's chain until the handshake completes, and of the early chain until the first key update.

**Test.** `GroupZoneTest.responderThatStartsAHandshakeStillReadsTheInitiatorsFirstMessages` and `responderThatMovesAfterItsAcceptanceReadsAMessageForItsFormerHome`; `responder_ignores_invitation_after_trip.py`.
