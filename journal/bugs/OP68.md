# OP68: a corrected position makes a relay's blocks unreadable without a confirmation

- **Found by:** an independent test of variants of earlier bugs, by a model.
- **Symptom:** After a row was corrected by 11 km within its zone, an updated phone could not read the blocks at that relay.
- **Cause:** Under the wrong row, the nearest site was another village's, so phones encrypted under that site's ID.
- **Fix:** An update that changes the site ID at a provisioned relay's position needs a confirmation. Two ways to keep the blocks were rejected. Inheriting the other village's ID, or trying every ID of the zone, makes one relay's blocks readable at another; and if the relay is really moved, its own ID is the right one.
- **Cost:** After the confirmation, the relay's copies are still lost; holders upload theirs again. A script needs `--yes` for such an update.
- **Test:** `ChangedRowTest.correctionThatChangesARelaysBlockKeysNeedsConfirmation`
