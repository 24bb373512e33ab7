# A replay with gateways hung on workers

- **Found by:** the tester of the operator's tools.
- **Symptom:** with `--gateway-count 3 --local-workers 1`, the progress stopped and every thread was idle.
- **Cause:** the planner sends the next period when the workers have finished most of the cost that it has sent. It counted an encounter of two stationary nodes as a phone's side plus a relay's (34 + 12), and the workers counted two relays' (12 + 12). The difference grew past the allowed backlog.
- **Fix:** both add up `EventCost.getSideCost` for each side. The second formula is gone.
- **Cost:** none.
- **Test:** `DistributedReplayTest.encountersBetweenStationaryNodesDoNotStallThePlanner`
