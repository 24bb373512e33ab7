# GR29: a reconnection repeats a report that the owner has declined

**Found by.** An independent test of contacts, groups and restores in the candidate for 0.4.0, by a model.

**Symptom.** After a second invitation with the reporter, the reported contact's messages were held again.

**Cause.** The reporter takes each new root key for lost data, which it cannot rule out, and the recipient kept no record of its decline.

**Fix.** An automatic repeat is marked, and the recipient remembers each decline until its next restore. A report that the reporter's owner sends again still applies.

**Cost.** One small record for each declined key. A 0.3.0 recipient still gets the report again.

**Test.** `ReconnectionTest.declinedReportIsRepeatedOnlyAfterARestoreOrByItsAuthor`, `reconnection_repeats_declined_report.py`.
