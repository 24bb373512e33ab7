# K37: a damaged store seemed not to start

- **Found by:** a review of the simulator's exemptions, by a model.
- **Symptom:** Seed 2082751 reported `cannot start`.
- **Cause:** An error of the check. The node had not reloaded, and the checker's own listing was the first read of the damaged record.
- **Fix:** The check accepts one damage error from a node that kept running on a damaged disk, and still requires the reload after it to succeed.
- **Cost:** None.
- **Test:** `DeviceTest`
