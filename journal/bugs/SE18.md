# SE18: a stale packet confirms a move between zones with one digest

**Found by.** a lead of an independent test of weeks of use across zones, by a model; shown by a unit test.

**Symptom.** After a move from zone 0 to zone 7, a packet from a contact that had missed it ended the updates and the tests of the former home.

**Cause.** A packet names the recipient's zones by one byte, which those two share.

**Fix.** The channel keeps its superseded pairs of home and second zone until a confirmation. While one has the present digest, only an envelope that comes to a zone outside that pair, and is no search, confirms the change.
Comparing only the former homes missed trips: home 1 has the same digest with and without a trip to zone 3.

**Cost.** In such a move, a direct exchange does not end the updates. A byte in each channel record, and 4 for each of up to 8 unconfirmed changes.

**Test.** `ZoneDigestTest`.
