# K36: the forecast is compared with one full replay (open)

- **Found by:** the project's own fault tests and reviews.
- **Symptom:** The target is an error of at most 5 points on three maps. Only one was measured, before [OP21](OP21.md) changed the weighting.
- **Cause:** The forecast models neither cut roads nor moving teams.
- **Fix:** The manual and the report now say what is not modelled, and what it cost in full replays. A comparison on three small maps was started, and stopped for lack of time; the accuracy is still measured on one map only.
- **Test:** None.
