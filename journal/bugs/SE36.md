# SE36: searches filled a dispatcher's store

- **Found by:** an independent test of the fixes to contacts, by a model.
- **Symptom:** After an import of 2,000 old invitations in a network of 60 zones, searches took 31 of 32 MB, and sends were refused for days.
- **Cause:** Searches could take all free space, and the fix of [GR55](GR55.md) started three for each such contact.
- **Fix:** No search starts while the node's own envelopes fill a quarter of the store. A limit on the number of channels was considered, but would have left the searches for pending messages unbounded.
- **Cost:** Such a node finds moved contacts later: a skipped search waits for its next interval. Each search sums the node's own envelopes.
- **Test:** `SearchShareTest`
