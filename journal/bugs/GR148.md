# GR148: a lost cancellation is not repeated when its envelope expires

**Found by.** The [audit of the tests](../test-audit.md), by a model.

**Symptom.** The recipient of a later message showed a false gap. Release 0.4.0 closed it within 2 h of the cancellation's expiry.

**Cause.** The dispatcher did replace an expired envelope, but counted the 72 h from the latest one. A re-send after a timeout therefore postponed the renewal, and doubled the next timeout.

**Fix.** Each item is renewed every 72 h from its first sealing. Re-sends after a timeout or a move do not postpone that.

An end time for voids alone would make their due items depend on the wall clock. Repeating a void with each later message would make a send cost as much as there are voids.

**Cost.** 4 bytes in each transmission's record, and an earlier repeat of an item that is unacknowledged after 72 h. A message with the default TTL ends first. The airtime was not measured.
The gap still shows from the later message's arrival until the next repeat.

**Test.** `MessageIdentityTest.lostCancellationIsRepeatedWithinTwoHoursOfItsExpiry`.
