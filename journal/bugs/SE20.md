# SE20: a report is renewed for a phone that is in use again

**Found by.** a lead of an independent test of weeks of use across zones, by a model; shown by a unit test.

**Symptom.** A contact that was off for 4 days held a phone that the reporter had long connected to again.

**Cause.** Only the repeats after a restore left such devices out; the renewal of an unacknowledged report did not.

**Fix.** The renewal leaves them out too, and ends if none remains.

**Cost.** None.

**Test.** `PendingReportTest.reportIsNotRenewedForADeviceThatIsInUseAgain`.
