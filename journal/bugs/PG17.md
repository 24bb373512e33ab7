# PG17: zones.html shows a closed route as open

**Found by:** an independent test of the pages, by a model.

**Symptom:** "1" trip a day in one table, and "unknown (added)" in another.

**Cause:** One table printed the network file's weight, which is at least 1.

**Fix:** Both tables and the map use the spreadsheet's routes, and say "closed" or "no route".

**Cost:** None.

**Test:** `ZonePageTest.closedRouteIsClosedInBothTables`.
