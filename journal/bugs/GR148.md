# GR148: a lost cancellation is repeated only by the ordinary timeouts (open)

**Found by.** The [audit](../test-audit.md) of the rewritten tests, by a model.

**Cause.** Its notice no longer has an expiry of its own, after which 0.4.0 repeated it within an hour. It is sealed again like a message: at each timeout, and when its envelope ends. The recipient shows a gap meanwhile, for up to 72 h.

**Test.** `MessageIdentityTest.lostCancellationIsRepeatedWithinTwoHoursOfItsExpiry` is expected to fail.
