# CA6: a new village nearby makes a relay's blocks unreadable

**Found by:** an independent test of the carrying core, by a model.

**Symptom:** After an update that added a village within 3 km, no updated phone could read the blocks at the unchanged relay.

**Cause:** Block keys derive from a hash of the site's rounded position, and the grid depends on the nearest other relay.

**Fix:** An update keeps each village's ID, in the file's new section 12 if it differs from the hash. Phones also decrypt with the hash, which release
0.3.0 uses. Keeping the old position was rejected: a close neighbor can be nearer to it than its own relay. A phone also recomputes its site when a
file moves it.

**Cost:** About 6 bytes of the file for each such village. There, a phone of 0.3.0 with the new file cannot read the blocks of newer phones until it
is upgraded.

**Test:** `BlockKeyTest.phonesWithTheOldAndTheNewFileReadEachOthersBlocks` and `blocksStayReadableAfterASecondUpdateThatRenamesTheVillage`.
