# OP3: Correcting the office's position stops all updates

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** The operator's node kept the mistyped position, so phones ignored its offers.

**Cause:** The node moved only if the office's name changed.

**Fix:** It moves if the office's position changes. `network update --office NAME` moves it on request, which also repairs a node that 0.3.0 left behind.

**Cost:** None.

**Test:** `ChangedRowTest.nodeFollowsACorrectedOffice`.
