# Where gateways go

**Problem.** `network plan` had never been compared with the rule that an operator would use without it: the largest village of each district. In the model (`highlands` 1, seed 2, texts, 130 couriers, 20 gateways) it lost:
58.9 / 98.4 within 24 h / 72 h and 96.3 between districts, against 59.1 / 98.7 and 97.8.

## A measure without sampling noise

A model run takes two minutes, and its noise is as large as these differences. So `harnesses/site_reach.cpp` floods once from every village, at 12 start times and over a quarter of the encounters between phones,
and `harnesses/site_plans.py` scores a plan by how early its nearest gateway reaches each phone: 100 at once, and 0 from 40 h. The table has the means over six full-size maps, of 20 districts each: `highlands` 2 to 4, `harvest` 3, `monsoon` 4 and `survey` 2.

| Plan | 10 gateways | 20 | 40 |
|---|---|---|---|
| The largest village of each district, largest first; then the largest others | 48.3 | 58.6 | 61.8 |
| Greedy k-median, weighted by the root of a village's workers and its zone's trips (the old planner) | 51.0 | 58.6 | 61.6 |
| Without any weight | 49.8 | 57.3 | 61.5 |
| Weighted by the root of the workers alone | 51.9 | 58.7 | 62.2 |
| **The same, and each choice is made again twice, given the others** | 51.8 | 58.9 | 62.2 |
| The same, weighted by the workers | 51.1 | 58.8 | 62.2 |
| The same, with a gain that halves every 8 units of route cost | 51.3 | 58.9 | 62.2 |
| Greedy on the score itself, which needs the future trace | 53.2 | 59.2 | 63.1 |

- **Trips were the wrong weight.** They favour road junctions, whose travellers pass on.
- **The swaps gain little on average, but remove the losses:** with 20 gateways the plan is 0.1 to 0.5 above the simple rule on each of the six maps, and without swaps 0.3 below it on one.
- **With one gateway for each district there is nothing to win.** The two plans share 18 or 19 villages, and knowing the future would add only 0.3. The plan pays where gateways are fewer or more than the districts.
