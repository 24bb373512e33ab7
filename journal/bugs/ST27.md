# ST27: a bad sector after a network update stops the node

- **Found by:** a review of [ST24](ST24.md), by a model.
- **Symptom:** The node failed to open with "The store's NETWORK record cannot be decoded", although each network file is stored twice.
- **Cause:** The entry that removes the earlier file is stored once. Without it both files were live, and were read as one.
- **Fix:** The records' state counts the installations, and only those of the latest are read.
- **Cost:** A revived file takes space until the next update. An update that 0.3.0 installed is not covered.
- **Test:** `StoredNetworkTest.damagedRemovalOfTheEarlierFileLeavesTheLatestOne`
