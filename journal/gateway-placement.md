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

Scoring the scenario's own messages between districts, as the sum of both ends' delays, gave the same order. With 20 gateways the new plan has 0.3 to 1.3 points more within 24 h than the simple rule on each map, and the old one from 2.0 less to 0.6 more.

## In the model

`harnesses/gateway_model.patch` adds the planner, the simple rule, uptime and dead gateways to the model of f09c5adb. Each cell is one run of `highlands` 1 with `text_factor=0.31 courier_count=130`: percent within 24 h / 72 h,
of all messages and of those between districts. A run samples about 10,000 messages, so the second pair has a noise of about a point.

| Equipment | Sites | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|---|
| None | | 53.4/96.7, 11.3/88.4 | 54.3/93.9, 10.2/80.8 | 53.3/95.2, 12.2/84.9 |
| 20 gateways | Plan | 59.1/98.7, 36.5/97.5 | 61.1/97.3, 38.8/96.5 | 59.5/97.5, 38.8/95.4 |
| | Largest | 59.1/98.7, 35.5/97.8 | 60.7/97.6, 37.7/96.8 | 59.2/97.6, 36.7/95.3 |
| 10 gateways | Plan | 56.0/97.7, 22.7/94.1 | 57.9/96.1, 26.4/91.8 | 55.6/97.1, 22.7/94.0 |
| | Largest | 55.3/97.8, 21.2/94.1 | 58.2/96.3, 27.3/91.5 | 55.5/96.4, 22.1/90.2 |
| 10 stationary couriers | Plan | 53.9/96.9, 12.1/89.4 | 54.4/94.1, 10.4/81.4 | 53.8/94.8, 13.4/83.6 |
| | Largest | 54.0/96.8, 11.6/88.8 | 54.7/94.2, 11.4/82.2 | 53.7/95.2, 13.0/84.6 |
| | Most trips | 53.9/96.9, 12.3/89.2 | 54.7/94.2, 12.0/81.6 | 53.7/95.1, 13.1/84.3 |
| 20 gateways, online for a quarter of the day | Plan | 55.2/98.1, 18.8/94.7 | 56.3/96.8, 19.1/93.5 | |

- **For gateways the plan wins, narrowly.** With 20, it has 1.0 to 2.1 points more between districts within 24 h, and the same within 72 h. With 10, it wins one map of three by 3.8 points within 72 h, and ties the others.
- **For stationary couriers it does not win.** Beside 130 couriers, ten of them gain about 0.4 points within 24 h and next to nothing within 72 h, wherever they are.
- **A quarter of the day keeps most of the gain within 72 h, and a third of that within 24 h.** A copy waits 6.75 h on average for each of two signals, which no rule can shorten.

Failed, on seed 2 with the old planner (58.9/98.4, 37.3/96.3):

| Change | Result |
|---|---|
| A station's utility is 12 in place of 4 | 59.1/98.4, 36.8/96.4 |
| A copy leaves its exit with 3 times the zone's scale as its weight, in place of 1 | 58.9/98.5, 37.7/96.7 |

**Gateways that stay off.** With every second of 20 gateways dead, and their incoming copies going to the next nearest, seed 2 gives 55.3/97.0 and 20.2/89.1. If the network file no longer lists them, it gives 55.9/97.8 and 21.6/93.9.
So phones that still route toward a dead gateway cost 4.8 points between districts, which is about what the other ten gain. Only the operator's update ends that; phones have no way to learn it.

## On real nodes

Every second phone of `highlands` 0.1 (`harnesses/thin_scenario.py`: 2,000 phones in two districts), with `--hardware android --load 0.4 --set min_zone_population=50 --gateway-count 4`. One run each, and none broke a promise.

| `--gateway-uptime` | All | Same district | Other district | A gateway's MB a day |
|---|---|---|---|---|
| 1 | 46.3/86.8 | 28.1/80.1 | 29.1/83.6 | 2.5 |
| 0.25 | 40.3/85.5 | 22.7/79.5 | 10.5/78.4 | 2.8 |
| 0 | 39.3/84.1 | 20.6/78.4 | 9.8/73.8 | 0 |

Here a quarter of the day keeps half of the gain within 72 h, and almost none within 24 h, which is less than in the model. With four gateways the phases of the signals decide much. The outages cost a tenth more data.
The plan was not compared with the largest villages on real nodes.
