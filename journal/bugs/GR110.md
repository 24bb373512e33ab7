# GR110: a kill during a confirmation's merge leaves a dead contact

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** The contact showed `established`, but refused sends and a second confirmation, and its held messages expired.
- **Cause:** A merge that did not fit one commit saved the contact with neither its offer nor a session, and no start resumed it.
- **Fix:** That state now marks an unfinished merge, which the node finishes before it sends or receives. The steps can be repeated: the session and its order move in the last commit, and the replaced contact's messages lose their numbers before the first. Keeping the offer until the last commit was rejected, since a decline would have sent moved messages to the replaced phone.
- **Open:** A resumed merge can misorder received messages if both contacts wrote in the same seconds (3 of 22 kills in `run_merge_kills.py`; nothing is lost or repeated). By reading, `InboxMerger.takeInterleaved` compares the messages that it has already moved with the same writer's later ones by their order of arrival. A deterministic test with reversed arrivals did not reproduce it.
- **Cost:** No change of format. A decline after a kill in the first step may show the old phone a gap for held messages.
- **Test:** `InterruptedMergeTest` kills at each disk operation; `kill_during_merge.py`.
- **Outcome:** Fixed by [message identities](../message-identity.md). A merge writes one alias, and moves no message. Test: `InterruptedMergeTest.killsKeepTheOrderOfMessagesFromTheSameSeconds`.
