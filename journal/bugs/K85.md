# K85: the simulator accepts a restored creator's block that removes nobody

**Found by.** a review of the simulator's checks, by a model.

**Symptom.** The model dropped the removal if the restored creator did not list the blocked contact, which hid the fault of seed 2007087.

**Cause.** See [K46](K46.md).

**Fix.** The creator signs that removal, and the exemption is gone. A message across a removal and a new addition must arrive, or be listed as `cancelled` or `unconfirmed` for that member. Three others stay and are counted, since no disk has the fact: a block that a restore undoes or brings back, an addition that the creator has lost, and a replacement that it was never told of.

**Cost.** None.

**Test.** The `conversation` runs.
