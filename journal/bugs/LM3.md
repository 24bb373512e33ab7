# LM3: due notices exhaust an office's heap during a roll-out

**Found by.** the tester of real sizes, a model

**Symptom.** An office with a heap of 128 MB exited after about 3,900 cards in teams of 64.

**Cause.** Every due notice had a `Transmission` of 330 bytes, also if the store's share did not let it be sealed: 836,000 at 40,000 workers.

**Fix.** Beyond the share, a notice or a list copy has no object. Its device is only marked as postponed, and its scan asks the traffic again when the share has space. A direct delivery asks the traffic too. See [the office's heap](../office-heap.md).

**Cost.** A postponed device's due items are computed once more for each turn. Exclusions and acknowledgments of alarms still each have an object, since they are never throttled.

**Test.** `BacklogTest.noticesBeyondTheShareTakeNoMemoryAndArrive`
