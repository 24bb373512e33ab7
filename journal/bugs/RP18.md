# RP18: two replays with one seed gave different deliveries

- **Found by:** a measurement of the fixes' cost, by a model. Three runs gave 67.42, 67.54 and 67.34% within 24 h.
- **Symptom:** With several threads, `deliveries.csv` differed between runs, although the manual says that threads never change it. The figures that were measured with this bug can differ from a repeat by about 0.2 points.
- **Cause:** The fix of [CA1](CA1.md) numbered a relay's streams in the order of their visits. A replay runs visits at once, and orders them by their uploads, so those without an upload were ordered by the threads.
  Identity hash codes were suspected first; a constant hash code changed nothing, and a bisection found the commit.
- **Fix:** All visits that are applied together share one number. A daemon applies each alone, and is unchanged.
- **Cost:** None.
- **Test:** `RelayVisitDeterminismTest`. The earlier test's relays held less than one stream.
