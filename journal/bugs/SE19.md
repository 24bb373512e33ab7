# SE19: a report is lost if its recipient is blocked and unblocked

**Found by.** a lead of an independent test of weeks of use across zones, by a model; shown by a unit test.

**Symptom.** The recipient never held the reported phone.

**Cause.** The removal dropped the pending notice and the record of the sent reports.

**Fix.** The record stays while the contact is blocked, so the new session repeats the reports.

**Cost.** The record of up to 60 key hashes for such a contact.

**Test.** `PendingReportTest.reportIsRepeatedAfterItsRecipientIsUnblocked`.
