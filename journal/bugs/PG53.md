# PG53: a forecast did not name a village that its changes cut off

- **Found by:** an independent test of the pages, by a model.
- **Symptom:** "No village is served worse", while the variant lowered one from 95% to 27%.
- **Cause:** The sentences on villages described only the present network.
- **Fix:** The summary names the villages that the variant cuts off, and those whose two 95% intervals do not overlap. The old sentence says that it is without the changes.
- **Cost:** A fall within the intervals is not named.
- **Test:** `NetworkForecastCommandTest.summaryNamesAVillageThatTheChangesCutOff`, `ForecastPageTest`
