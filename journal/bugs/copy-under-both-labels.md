# A power loss put one cache copy under both labels

- **Found by:** `CachePropertyTest`, whose seed 1 took another path after the state log shrank. Before that, 2 of 60 other seeds failed in the same way.
- **Symptom:** a local copy also appeared as a private one with the default weight. Nothing was lost; it took space, and added 0.25 to the copy's weight when the stay ended.
- **Cause:** the files had the envelope twice, as when a power loss undoes a compaction's deletion. The saved state covered only the older item, and an item that it does not cover is private.
- **Fix:** the loader skips such an item if the local label has its address.
- **Test:** `CachePropertyTest.cacheEqualsAMapAndFaultsOnlyLoseCopies`, seed 1
