# K36: the forecast is compared with one full replay (open)

- **Found by:** the project's own fault tests and reviews.
- **Symptom:** The target is an error of at most 5 points on three maps. Only one was measured, before [OP21](OP21.md) changed the weighting.
- **Cause:** The forecast models neither cut roads nor moving teams.
- **Fix:** The manual and the report now say what is not modelled, and what it cost in full replays. A comparison on three small maps was started, and stopped for lack of time; so was one on `valleys` at scale 0.04, seed 7, after 46 minutes on a loaded machine, with 40% of the replay and 30% of the forecast done. The accuracy is still measured on one map only.
- **Test:** None.
