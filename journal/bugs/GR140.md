# GR140: cancelling the resend of a queued list message leaves a false gap

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** A queued list message was resent for a member that had been added again, and the resend was cancelled. No copy had left, but it was `unconfirmed`, and the members showed a gap.

**Cause.** `OutboxEntry.inheritIdentity` assumes that each uncancelled earlier send has left, so no cancellation notice is sent.

**Fix.** Open. Using `previous.hasEverLeft()` passes the test and the other tests of resends and cancellations. It is not applied: it also changes each resend of an expired message, and was not tested with restores or power losses. A false `cancelled` would be worse than a false gap.

**Cost.** The gap stays. No message is lost or repeated.

**Test.** `GroupResendStateTest.cancelledResendOfAQueuedListMessageLeavesNoGap` is expected to fail; `run_queued_resend_matrix.py list cancel`.

**Outcome.** Fixed by [message identities](../message-identity.md). A number has one void counter for all attempts. Test: `GroupResendStateTest.cancelledResendOfAQueuedListMessageLeavesNoGap`.
