# CN10: delivered messages were reported as failed

**Found by.** The tester of the connectors.

**Symptom.** During an outage of `delivered_url`, a full outbox evicted 20 delivered messages, and all were reported as failed.

**Cause.** The outcome was read anew for each attempt, and a missing message counts as `unconfirmed`.

**Fix.** One thread stores the outcome in the task, and another reports it. Until then the node [holds](../holds.md) the message, since an eviction can precede the next poll.

**Cost.** A record, a commit and a synced file for each report.

**Test.** `InboxCapacityTest.fullOutboxKeepsADeliveredMessageThatIsHeld`, and `test_failing_report_blocks_no_other_and_keeps_its_outcome` in `tools/bridge-test`.
