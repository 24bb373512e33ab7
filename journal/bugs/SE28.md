# SE28: a deferred message loses its acknowledgments

**Found by.** a lead of an independent test of weeks of use across zones, by a model; shown by a unit test.

**Symptom.** A reply reached a full inbox, and the message that it acknowledged stayed `sent`.

**Cause.** No option of a deferred packet was applied, and its sender had counted the acknowledgments as sent.

**Fix.** Its acknowledgments and refusals apply at once. They can be applied twice, unlike its zones and key share, which are repeated until confirmed.

**Cost.** None.

**Test.** `QuotaTest.messageThatAFullInboxDefersStillDeliversItsAcknowledgments`.
