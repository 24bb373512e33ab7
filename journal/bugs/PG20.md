# PG20: The forecast's low figure can exceed the expected one

**Found by:** an independent test of the pages, by a model.

**Symptom:** The page then told the operator to plan with the higher figure.

**Cause:** Low and high are single runs.

**Fix:** The page says when their order is chance, and names the lower figure for planning. Five runs each would more than double the time, and still not guarantee an order.

**Cost:** None.

**Test:** `ForecastPageTest`.
