# ST24: a copy that is put back mixes two states (open)

- **Found by:** an independent test of the store, by a model.
- **Symptom:** After a copy with 50 messages was written over the state with 150, the outbox held 0-49 and 89-149. After network updates, each command failed with "The store's NETWORK record cannot be decoded".
- **Cause:** `Recovery.tryKeepOlderCopy`, from [OP34](OP34.md), needs the copy's watermark, but `WatermarkFile` reports none for a copy. The watermark is in a file's name, so the files of both states exist.
- **Fix:** None; open. Passing the lower watermark would make recovery delete later segments, and has not been shown to be safe for a partial copy. Put a copy into an empty directory.
- **Cost:** Records from the overwritten part of the log are lost, or the node does not open.
- **Test:** `OverwrittenStoreTest`, marked `@ExpectedToFail`
