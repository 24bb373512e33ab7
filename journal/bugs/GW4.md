# GW4: each search for a contact visited all own envelopes

**Found by.** The measurement of an office's longest calls.

**Symptom.** After a roll-out of 40,000 whose replies had not been answered, one midnight took 84 s of CPU, in about 40 calls of 2 s.

**Cause.** Before each search, the node added up the sizes of its own envelopes. The work limit counted such a search as one idle channel.

**Fix.** The index keeps that total. The same midnight then took 8 s, most of it for the ranking of addresses.

**Test.** `CopyIndexPropertyTest.authoredBytesFollowTheOwnCountedCopies`.
