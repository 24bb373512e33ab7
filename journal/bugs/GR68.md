# GR68: a delayed report is dropped after a declined one

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** Carol declined a report about Bob's phone. A later one took over three days, and was ignored, so the stolen phone got her messages.

**Cause.** A renewal did not say which report it repeats ([GR44](GR44.md)). [GR63](GR63.md) covers only offers.

**Fix.** A renewal states when its report was first sent, and only a decline since then answers it.

**Cost.** Four bytes in a renewal and in a report's record. If the reporter's clock is ahead by more than the time until the decline, the owner is asked once more.

**Test.** `StolenDeviceTest.delayedReportAfterADeclinedOneHoldsTheDevice` and `reportThatIsRenewedSeveralTimesStaysDeclined`.
