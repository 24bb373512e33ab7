# PG20: The forecast's low figure can exceed the expected one

**Found by:** an independent test of the pages, by a model.

**Symptom:** The page then told the operator to plan with the higher figure.

**Cause:** Low and high are single runs.

**Fix:** The page says when their order is chance, and names the lower figure for planning. Five runs each would more than double the time, and still not guarantee an order.

No number of runs can guarantee the order: where travel does not limit delivery, the cases have the same mean, and either estimate is the higher one about half the time. Sorting or
clamping the figures would report a result that no run of that case had, and would hide a network in which more travel really adds congestion.

**Cost:** None.

**Test:** `ForecastPageTest`.
