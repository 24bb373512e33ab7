# PG18: zones.html omits weak routes inside a zone

**Found by:** an independent test of the pages, by a model.

**Symptom:** A gap inside a zone was in no table, and cut-off villages had no mark.

**Cause:** Only routes between zones were listed, and a village with enough trips counted as reached.

**Fix:** If the spreadsheet has routes, the table has all. Villages outside the connected part with most workers are marked and listed.

**Cost:** A longer table.

**Test:** `ZonePageTest.weakRouteInsideAZoneAndCutOffVillagesAreListed`.
