# SE29: receipts count as sent before the envelope to a contact's trip zone has left

**Found by.** a lead of an independent test of weeks of use across zones, by a model; shown by a unit test.

**Symptom.** A reply with receipts was deleted after only its envelope to the home had left. The travelling sender's messages stayed `sent`.

**Cause.** Only the last envelope of the reply was awaited.

**Fix.** The receipts stay pending until the envelope to each zone has left.

**Cost.** One more receipt in that case.

**Test.** `ReceiptTest.receiptsWaitForTheReplysEnvelopeToEachZone`.
