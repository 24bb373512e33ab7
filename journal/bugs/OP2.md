# OP2: A renamed village escapes its revocation

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** After `Camp` became `Old Camp` and a new row took `Camp`, `network revoke "Old Camp"` left its phones enrolled.

**Cause:** Rows were matched by name before position, but phones and relays know only their position. The inherited site IDs had the same order.

**Fix:** `RowMatcher` matches by position first, also within 1 km if the name has gone to a distant row. Swapped names and swapped coordinates look alike, so an update in which a name passes to another village needs confirmation. `SiteIds` prefers the position too.

**Cost:** One more confirmation.

**Test:** `RevocationTest.renamedVillageKeepsItsHolderWhenANewRowTakesItsName`, `swappedNamesKeepTheirHoldersAndSiteIds`.
