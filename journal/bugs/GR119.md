# GR119: a merge drops a pending cancellation

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** The recipient showed a false gap for up to an hour.
- **Cause:** A merge removed the duplicate's notices, and only the hourly scan repeated a cancellation.
- **Fix:** A pending cancellation moves with the messages that keep their numbers.
- **Cost:** None.
- **Test:** `ContactIdentityTest.mergeKeepsAPendingCancellation`
