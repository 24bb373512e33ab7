# GR105: after the creator's restore, a member reports every team message as unconfirmed

**Found by:** `TeamConvergenceTest`, seeds 302 and 758.

**Symptom:** All rosters agreed and all messages arrived, but one member's stayed `sent` and ended `unconfirmed`.

**Cause:** As in [GR104](GR104.md), the member expected too many entries, which only an inventory of the creator with an equal digest corrects. The restored creator did not have it as a member, and acknowledged and dropped its inventory. The creator's own inventory came while the digests still differed, and the member's reply ended the exchange.

**Fix:** A member with an incomplete roster answers a differing inventory of the creator with an inventory too, which is repeated until the digests agree. The periodic inventory of [GR109](GR109.md) has replaced this trigger.
A first attempt sent one when the member detected the restore. Seed 302 still failed: the creator dropped inventories for hours after that.

**Cost:** One more exchange of inventories in that case.

**Test:** `ExpectedEntryCountTest.messageIsDeliveredAfterARestoredCreatorHasDroppedTheInventory`
