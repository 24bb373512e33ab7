# RO8: a relay's health report counts padding as storage and evictions (open)

**Found by.** The tester of the roll-out.

**Symptom.** Three phones visited a relay 16 times each, and nobody sent a message. It reported `storage_percent=90`, and tens of thousands of evictions.

**Cause.** `BlockLog` counts 24 envelopes for each dropped block, and uploads are padded.

**Open.** A relay must not be able to tell padding from messages. [The manual](../../docs/operator-directory.md) now says what the figures follow, which is no fix. `BlockLogTest.visitsWithoutMessagesCountNoEvictedEnvelopes` is expected to fail.
