# CH8: the retention erases a due void

**Found by.** the tester of the end-to-end layer, a model

**Symptom.** With a retention of one day, a cancelled message showed as a permanent gap at its recipient.

**Cause.** The retention removed the whole record, and the void with it.

**Fix.** For 33 days, the retention erases only the text of a message with a void, as a deletion does.

**Cost.** About 100 bytes for each such message.

**Test.** `BacklogTest.voidOutlivesAShortRetention`

**What remains.** A recipient that is absent for over 33 days, or until a full outbox has evicted the record, still sees the gap. The ID is a hash of the text, and must not stay for ever.
