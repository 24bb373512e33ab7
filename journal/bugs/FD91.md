# FD91: an inaccurate gpsd fix changed the zone

- **Found by:** an independent test of field cases, by a model.
- **Symptom:** One fix with a stated error of 9,500 m erased all 22 carried envelopes of a node with private travel.
- **Cause:** The daemon ignored `eph`, `epx` and `epy`.
- **Fix:** It drops a fix in which one of them exceeds 200 m, the app's limit, and logs that. A fix without an estimate still counts.
- **Cost:** A receiver that always states a larger error gives no position.
- **Test:** `GpsdSourceTest`
