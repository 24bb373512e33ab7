# K90: the simulator excused too much after damage and under wrong clocks

- **Found by:** a review of the simulator's exemptions, by a model.
- **Symptom:** P1 was void for every later send of a damaged node, and delivery for any sender whose clock was 10 minutes off.
- **Cause:** The exemptions were wider than their reasons.
- **Fix:** Sends after the damage are required. So is every message whose stated expiry leaves enough true time, unless it is still dated in the future.
- **Cost:** None.
- **Test:** `SimulatorTest`
