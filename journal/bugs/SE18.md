# SE18: a stale packet confirms a move between zones with one digest

**Found by.** a lead of an independent test of weeks of use across zones, by a model; shown by a unit test.

**Symptom.** After a move from zone 0 to zone 7, a packet from a contact that had missed it ended the updates and the tests of the former home.

**Cause.** A packet names the recipient's zones by one byte, which those two share.

**Fix.** While an unconfirmed former home has the present digest, only an envelope that comes to the new home, and is no search, confirms the move. A former home with a second zone is compared only until the move is announced.

**Cost.** In such a move, a direct exchange does not end the updates.

**Test.** `ZoneDigestTest`.
