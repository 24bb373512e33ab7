# SE16: an introduced responder waits for a handshake that goes to its former home

**Found by.** an independent test of weeks of use across zones, by a model.

**Symptom.** With one recent move, two introduced contacts connected after 3.25 days, and the first message expired.

**Cause.** The initiator sends message 1 to the zone that the introducer knew, and without a message of its own searches only after 72 h. The responder knew the initiator's zone, but only waited.

**Fix.** A responder whose introducer may have named another zone starts a pair handshake, and so does one that moves while it waits. Testing the former zone was rejected: the envelope would still be routed to a zone that the responder has left.

**Cost.** None.

**Test.** `GroupZoneTest`; `introduced_responder_ignores_named_zone.py`.
