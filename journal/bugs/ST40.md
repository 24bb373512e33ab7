# ST40: deleting a long conversation on a full disk hides it, keeps its texts, and blocks later deletions

**Found by.** an independent test of the store, by a model

**Symptom.** With 1,950 received or 700 queued messages, the deletion failed and the conversation was empty. Its texts stayed in the log, and every later deletion failed too.

**Cause.** All tombstones and cancellation notices were committed before the first compaction. They used the space of the reserve, and what remained did not hold one segment's live records.

**Fix.** `RecordStore.removeInParts` probes the disk after each quarter of a segment. If two more segments do not fit, it commits and compacts before it goes on. The deletion of a conversation, the retention, and the removal of a contact with queued messages use it.

Between the parts the reserve may be missing, which would have dropped each cancellation, and left the recipient a gap. So a tombstone, which is smaller than its message, is stored on a full disk too, and its notice follows once there is space.

**Cost.** A long deletion writes zeros without a sync for each probe. While the reserve is missing, each queued message takes a commit of its own. A crash during such a removal on a full disk can leave the contact with some of its messages cancelled.

**Test.** `BulkDeletionTest`
