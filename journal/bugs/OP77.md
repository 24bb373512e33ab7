# OP77: `network plan` counts a gap as a route (fixed)

**Found by.** A test of the command from the user docs, at 39c3e17c.

**Steps.** Market (240 workers), Ford and Mill (140 each) are in a row, with 4 and 2 trips a day. No route reaches Far (140), and `network create` warns that no message will cross from Mill to Far.
`network plan --gateways 2` chooses Market and Mill, and says that Mill is the nearest for 280 workers. That includes those of Far, which stays cut off.

**Cause.** `GatewayPlanner` takes its costs from the zone map, in which `NetworkBuilder.addRoute` stores a gap as a route of one trip a day. Only the operator's rows tell the two apart.

A gateway chose a copy's exit by the same costs, so a copy could leave the gateways on the wrong side of a gap.

**Fix.** The planner counts only villages that open routes or couriers connect. The network file stores a gap as 0 trips, and an exit beyond one is the last choice; an older file needs a `network update` for that.
Phones still price a gap as one trip a day, since a courier may cross it.

**Tests.** `GatewayPlannerTest.villageBeyondAGapGetsItsOwnGatewayAndCountsForNoOther` and `GatewayExitsTest`.
