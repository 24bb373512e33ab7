# GR44: a renewed report overrides the owner's decline

**Found by.** An independent test of weeks of use, by a model.

**Symptom.** The reporter was off for five days. Its renewed report held a contact again, after the owner had declined it.

**Cause.** The renewal relied on the recipient's record of the ID, which ends at the first expiry.

**Fix.** A renewed report or introduction is marked as a repeat, which a node that has declined the replacement ignores.

**Cost.** It also dropped later notices, until [GR63](GR63.md) and [GR68](GR68.md). Release 0.3.0 ignores the mark ([GR69](GR69.md)). A declined introduction of a new person can still be offered again.

**Test.** `ReconnectionTest.renewedNoticeDoesNotOverrideADecline`.
