# RP2: the replay's documented heap was too small for a busy scenario

- **Found by:** an independent test of the replay, by a model.
- **Symptom:** 3,600 phones, of which most move daily, ran out of a heap of 20 GB; the document said 4 MB a phone.
- **Cause:** The heap follows the copies that phones hold, and the figure was measured on `highlands` alone.
- **Fix:** docs/replay.md states the load for which the figure holds. The memory use itself is unchanged.
- **Cost:** None.
- **Test:** None: it corrects a document.
