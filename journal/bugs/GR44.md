# GR44: a renewed report overrides the owner's decline

**Found by.** An independent test of weeks of use, by a model.

**Symptom.** The reporter was off for five days. Its renewed report held a contact again, after the owner had declined it.

**Cause.** The renewal relied on the recipient's record of the ID, which ends at the first expiry.

**Fix.** A renewed report or introduction is marked as a repeat, which a node that has declined the replacement ignores.

**Cost.** After a decline, a new report or offer about that device is ignored too if no copy arrives in its first three days. A declined introduction of a new person can still be offered again.

**Test.** `ReconnectionTest.renewedNoticeDoesNotOverrideADecline`.
