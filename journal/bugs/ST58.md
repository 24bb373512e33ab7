# ST58: the retention erases a first send without keeping its receipt

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** Bob received a message and restored an older backup. Ana's retention of 2 days erased the first send while her resend was queued. Bob restored that backup again, and `receive` returned the message twice.

**Cause.** The fix of [ST52](ST52.md) copies the acknowledgments only at the owner's deletion. By reading, a full outbox's eviction loses them too.

**Fix.** Open, and not attempted. The retention and the eviction would have to enlarge the resend's record while they free space, which needs tests with a full store.

**Cost.** One repeat, after two restores and a retention shorter than the resend's wait.

**Test.** `MessageIdentityTest.resendKeepsTheAcknowledgmentOfASendThatTheRetentionErased` is expected to fail; `retention_forgets_receipt_of_first_send.py`.

**Outcome.** Fixed by [message identities](../message-identity.md). All attempts share one record, which keeps every incarnation that a copy has left for. Test: `MessageIdentityTest.resendKeepsTheAcknowledgmentOfASendThatTheRetentionErased`.
