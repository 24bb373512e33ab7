# PG19: The forecast does not say that villages are cut off

**Found by:** an independent test of the pages, by a model.

**Symptom:** "No village is served worse than the network", with two that nothing reaches.

**Cause:** The sentence came only from a statistical comparison with the mean, which the same gap lowers.

**Fix:** The page and `cut_off_villages` name those that no route, courier or gateway joins to the rest.

**Cost:** None.

**Test:** `NetworkForecastCommandTest.cutOffVillageIsNamedAndOneWithoutWorkersHasNoMessages`.
