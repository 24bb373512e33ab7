# PG57: small faults of the operator's pages and commands

Found by an independent test of the pages, by a model.

| Symptom | Fix | Test |
|---|---|---|
| The map's search missed curly apostrophes and `Lodz` for `Łódź`, preferred a match inside a name, and left its result below the window | It folds both, ranks the whole name, its start and a word's start first, and scrolls | `ZoneMapTest.searchFindsTheExpectedVillageAndShowsIt` |
| `--scale 0.005` silently wrote 2,000 phones | A warning names the rounded scale. A refusal would break scripts that ask for the smallest scenario | `ScenarioCommandTest` |
| Ctrl-C left a forecast's scenario in `--out` | A shutdown hook deletes it | `NetworkForecastCommandTest.interruptedForecastLeavesNoScenario` |
