# SE33: a first message to a moved member waits after crossed handshakes

**Found by.** a rerun of the test of teams across zones, where 2 of 10 authors ended `unconfirmed`.

**Symptom.** The first guess was a lost receipt, but the state was true: the test printed only the arrivals across its two sides, and the message had expired on its way to a member on the same side.

**Cause.** There the carrier takes 16 h, and leaves before a reply to a handshake is sealed, so connecting takes most of a message's lifetime. In addition, the side whose handshake goes on learned the other's zone from the crossed one, and did not seal its messages for that zone before the daily scan.

**Fix.** It seals them at once. A handshake that takes over 72 h still outlasts the first messages.

**Cost.** None.

**Test.** `MovedMemberTest.messageFollowsTheZoneOfACrossedHandshakeAtOnce`.
