# KB4: the retention erased messages that the bridge had not forwarded

**Found by.** A review of the promises.

**Symptom.** An outage or a rejection of over 33 days lost the message.

**Cause.** Only the quota looked at cursors.

**Fix.** `Inbox.isExemptFromRetention` covers a held message and one after any cursor, for the daily erasure, the eviction of outdated messages and the listing.

**Cost.** A forgotten cursor keeps every later message, and fills the inbox, until `cursor delete`. The warning `inbox_full` names it.

**Test.** `InboxCapacityTest.retentionErasesNoMessageThatIsHeldOrFollowsACursor`.
