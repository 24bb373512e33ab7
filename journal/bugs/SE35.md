# SE35: private travel erases a search before it has left

**Found by.** the fault simulator (seed 2000000901453).

**Symptom.** A restored phone crossed a border, and its channel to a contact that had moved stayed down until the second search.

**Cause.** After the erasure the node sealed its messages, handshakes and zone updates again, but not its searches.

**Fix.** The first search is sealed again, and does not count, so the later ones keep their times. Those are repeated by their own timer.

**Cost.** 12 small envelopes at each border for each contact whose first search is unanswered. A restart just after the erasure loses the repeat.

**Test.** `ContactSearchTest.firstSearchIsRepeatedAfterAnErasureAtABorder`.
