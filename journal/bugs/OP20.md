# OP20: a second zone makes every stored block unreadable

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** After the update that added a second zone, no updated phone could read a stored block.

**Cause:** A network with one zone uses the site ID 0, and a phone tried only its current ID.

**Fix:** Every phone also decrypts with 0. A phone with one zone also tries the site of its fix, or of its enrollment.

**Cost:** A part that is for another site fails twice, not once.

**Test:** `BlockKeyTest.phonesWithTheOldAndTheNewFileReadEachOthersBlocks`.
