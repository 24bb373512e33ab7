# OP56: the output confuses two holders of one courier name

- **Found by:** an independent test of the fix of [OP45](OP45.md), by a model.
- **Symptom:** A merge printed the other holder's route as a change, although each kept its own, and so did every later update. A revocation printed its line twice.
- **Cause:** `NetworkChange` compared each holder with the first of its name.
- **Fix:** It compares by holder number, and prints equal lines once. A merge names the second code and its route.
- **Cost:** None.
- **Test:** DirectoryRestoreTest.outputDescribesEachHolderOfACourierNameOnce (deleted in 8e0efdf2)
