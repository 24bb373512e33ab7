# OP17: The forecast of one district simulates other traffic than it states

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** Two villages without a route got 60%, although the page said that 40% of the messages stay within a village.

**Cause:** A range without channels got no messages, and its share went to the village. The sentence was a constant.

**Fix:** On an operator's map the share goes to the other range between villages. The sentence states the mix that was measured. Maps with all ranges get the same scenario as before.

**Cost:** Forecasts of small networks are lower.

**Test:** `MapGeneratorTest.mapWithOneDistrictKeepsTheShareWithinVillages`, `NetworkForecastCommandTest`.
