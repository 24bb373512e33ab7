# LM2: simultaneous visitors exhaust an office's heap

**Found by.** the tester of real sizes, a model

**Symptom.** An office with 7,000 workers and a heap of 128 MB exited with `OutOfMemoryError` when 30 phones linked to it at once.

**Cause.** Each encounter kept its own 384 bytes of expected addresses for each contact. The heap histogram showed a second cause: each round also kept a set of all active channels, 45 MB for 32 visitors at 40,000 workers.

**Fix.** All encounters share one large search, and take it from each other. One that has lost it hashes the addresses again when its untested pages have doubled, and at the last page. A round keeps only the channels that its summary can list. See [the office's heap](../office-heap.md).

**Cost.** With simultaneous long announcements, each costs the hashing of all addresses once for each doubling of its pages, and its requests leave later. One visitor at a time costs the same as before.

**Test.** `ManyContactsTest.simultaneousVisitorsShareOneSetOfAddressesAndEachDelivers`

**Wrong first version.** A search that collected its addresses again used a phone's budget, a sixth of the one for a whole announcement. The test's count of hashes showed it.

**Rejected.** A pool in which a search waits for its turn: one stalled link would block all others.
