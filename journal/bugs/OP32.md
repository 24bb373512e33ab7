# OP32: After a split, phones warn that they have moved

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** The phones of the village with the new zone asked for a code that they did not need.

**Cause:** The enrolled zone followed the update, but the learned home zone kept the old ID for two nights.

**Fix:** An update that changes the enrolled zone also moves a home that was in it.

**Cost:** None.

**Test:** `ChangedRowTest.phoneOfAVillageThatSplitsOffHasNotMoved`.
