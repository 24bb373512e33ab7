# SE31: an ended trip starts a needless handshake and search

**Found by.** a rerun of the test of introductions across zones.

**Symptom.** For a week after a trip, each accepted introduction cost 12 envelopes, and a responder showed `connecting` for one more round trip.

**Cause.** The zones that a node still tests stood for its former homes, and include those of ended trips. An introduction names only the home.

**Fix.** The channel records until when the contact may know an earlier home.

**Cost.** 1 to 3 bytes in each channel record.

**Test.** endedTripStartsNoHandshakeOrSearchOfAnIntroducedResponder (since 80c25236: `ContactSearchTest.endedTripStartsNoSearchAtAnIntroduction`).
