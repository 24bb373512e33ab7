# GR149: a message that was lost before a merge arrives after over 48 h (open)

**Found by.** The [audit](../test-audit.md) of the rewritten tests, by a model.

**Cause.** A merge now writes one alias and seals nothing again, so the message waits for its timeout. This cause is inferred, not traced.

**Test.** `ContactIdentityTest.lostEnvelopesAreSentAgainWithinTwoDaysOfAMerge` is expected to fail.
