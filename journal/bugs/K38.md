# K38: one failing record, channel or group stops the whole node

**Found by.** the documents of 0.3.0, and independent tests of groups and of the store, by models.

**Symptom.** One body that could not be decoded kept the node from opening. One exception in a group's scan failed every encounter, while the request that caused it answered 500 and was committed.

**Cause.** Loading and the periodic tasks had no boundary for each record or channel, and the changes that an exception interrupted stayed staged for the next commit.

**Fix.** An undecodable record is quarantined, and counts as damage. A bug in a channel's tasks, packets or scan aborts the store like a crash, and the reloaded node suspends that channel, names it in the status, and retries it hourly. Catching the exception and going on was rejected, because it would commit half-changed state. The API aborts likewise before it answers 500, and repeats a request that only met a channel's failure. If a commit has happened since the request began, it does not repeat it, and answers `internal_partial`. A record of a later version still stops the start, so that a downgrade cannot run on half of the data. The rekeying after a restore is not isolated, since a channel that skipped it would reuse addresses.

**Cost.** Each failure reloads the node and ends its open encounters, hourly while it lasts. A new record type.

**Test.** `StoredRecordTest`, which also changes every byte of four record types; `ChannelFailureTest`; `InternalErrorTest`.
The first fix also quarantined movement and envelope records of a later version. `StoredRecordTest` checks that they stop the start, like the other types.
