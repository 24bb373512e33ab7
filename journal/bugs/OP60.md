# OP60: relays keep the edition of a discarded change

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** After a conflict of spreadsheets, a relay stayed in the zone that the discarded file had given it, and carried nothing, while its serial number looked current.
- **Cause:** Both copies had an edition under one serial number. A merge that repeats no change signed no file, and an edition kept its number if it equalled the later file's.
- **Fix:** A merge signs a file whenever the old copy has an update that the later file lacks, and gives each edition its serial number.
- **Cost:** Each relay fetches one more edition after such a merge.
- **Test:** `DirectoryRestoreTest.relayEditionOfAMergeSupersedesThatOfTheDiscardedRows`
