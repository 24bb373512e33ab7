# CN6: a restore forgot the rejected messages

**Found by.** The tester of the connectors.

**Symptom.** After the loss of an office's disk, 0 of 10 rejected messages of the backup were forwarded.

**Cause.** The backup had the cursor, but only the bridge's state directory had the messages that it had passed.

**Fix.** They are [holds](../holds.md) in the node's store, from which the bridge takes its retries.

**What remains.** A backup of 0.5.0 has no holds. Without its state directory, `cursor set NAME 0` forwards everything again.

**Cost.** That of [CN1](CN1.md).

**Test.** `test_dropped_message_is_retried_without_the_state_directory` in `tools/bridge-test`.
