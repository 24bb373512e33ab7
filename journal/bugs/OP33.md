# OP33: Villages in a line crash the map

**Found by:** the test of [PG17](PG17.md).

**Symptom:** Drawing zones.html for four villages on one parallel threw a `TopologyException`, which fails the command that writes it.

**Cause:** JTS clips Voronoi cells with its older overlay, which is not robust against a cell that rounding has made invalid.

**Fix:** Each cell's convex hull is clipped with the robust overlay.

**Cost:** None.

**Test:** `ZonePageTest`, whose villages lie in a line.
