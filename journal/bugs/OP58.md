# OP58: a merge drops the keys of a courier's changed route

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** A restored copy enrolled a courier, changed its route, and caught up. The phone lost the new zones' keys and its new home, without a notice.
- **Cause:** Until the first rotation, a holder gets a key record only if its zones differ from the previous file. A merge builds on the later file, which knows nothing of the codes that the other copy has issued.
- **Fix:** The builder also gets the merged file. A holder gets a key record and a home if that file has one for it, or gives it other zones or another site.
- **Cost:** About 100 bytes for each such holder.
- **Test:** `DirectoryRestoreTest.mergeKeepsTheKeysAndTheHomeOfACourierWhoseRouteHasChanged`
