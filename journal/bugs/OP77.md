# OP77: `network plan` counts a gap as a route (open)

**Found by.** A test of the command from the user docs, at 39c3e17c.

**Steps.** Market (240 workers), Ford and Mill (140 each) are in a row, with 4 and 2 trips a day. No route reaches Far (140), and `network create` warns that no message will cross from Mill to Far.
`network plan --gateways 2` chooses Market and Mill, and says that Mill is the nearest for 280 workers. That includes those of Far, which stays cut off.

**Cause.** `GatewayPlanner` takes its costs from the zone map, in which `NetworkBuilder.addRoute` stores a gap as a route of one trip a day. Only the operator's rows tell the two apart.

**Test.** `GatewayPlannerTest.gatewayDoesNotCountWorkersBeyondAGap` is expected to fail.
