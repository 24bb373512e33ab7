# CN1: a full inbox erased a message that a bridge still retried

**Found by.** The tester of the connectors.

**Symptom.** With two bridges, one far end answered 500 for a while, and got 0 of 20 messages afterwards.

**Cause.** The cursor passed a rejected message, and only its unread mark kept it. All readers share that mark.

**Fix.** The node [holds](../holds.md) the message under the bridge's name before the cursor passes it. The bridge also holds the messages that 0.5.0 has listed in `rejected/`.

**Cost.** One record and two commits for each rejected message. On a full disk no hold can be stored, so the cursor stays before the message.

**Test.** `InboxCapacityTest.holdKeepsOneReadMessageUntilEachClientReleasesIt`.
