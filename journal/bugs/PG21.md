# PG21: The map's search finds another village

**Found by:** an independent test of the pages, by a model.

**Symptom:** "São João" selected "Sao Joao".

**Cause:** Names were compared only without accents.

**Fix:** A match with accents comes first.

**Cost:** None.

**Test:** `ZoneMapTest.searchPrefersTheNameWithTheSameAccents`.
