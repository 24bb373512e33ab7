# PG22: The replay's report misattributes and truncates a figure

**Found by:** an independent test of the pages, by a model.

**Symptom:** The network's delivery between districts read as the worst village's, and 47.99% as 47%.

**Cause:** One sentence had both figures, and percentages were rounded down.

**Fix:** It has its own sentence. Percentages round to the nearest, but only all is 100%.

**Cost:** None.

**Test:** `ForecastPageTest` (rounding).
