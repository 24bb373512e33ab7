# K59: a restore undoes a block, a removal or a report

**Found by.** the documents of 0.3.0, and the fault simulator.

**Symptom.** After a restore of a backup from before the exclusion, the node writes to the excluded device again.

**Cause.** The backup is the same whether or not the exclusion followed.

**Fix.** Where another disk has the fact, it comes back. Members return a removal or a revocation ([K46](K46.md)). A reporter now remembers the keys that it has reported to each contact, and reports them again when that contact restores a backup, reconnects or gets a new phone. A block, or a replacement that the node told nobody of, is on no disk, so no fix exists; neither for a pending message that leaves before the report returns.

**Cost.** A record for each contact that was warned, with its latest 60 keys. A report that the contact had declined can come again.

**Test.** `ReplacementReportTest.reportIsSentAgainAfterItsRecipientsRestore`. `OpenRestoreBugTest.blockAfterTheBackupSurvivesARestore` is expected to fail.
