# OP21: The forecast invents workers

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** A relay on a closed pass without workers got 174 of 1,113 messages.

**Cause:** Every village had at least six phones, each with a full share of the messages.

**Fix:** A village without workers has no phones. Another keeps six, which the model of a village needs, but channels and broadcasts are weighted by workers per phone. That also corrects the small villages of a sample. Weighting only the report was rejected, since the invented messages would still go to other villages.

**Cost:** A tiny village has few messages, and so a wide interval. Its extra phones still carry.

**Test:** `MapGeneratorTest.villageHasTheMessagesOfItsWorkersAndNotOfItsPhones`, `NetworkForecastCommandTest.cutOffVillageIsNamedAndOneWithoutWorkersHasNoMessages`.
