# PG37: the page gives a wrong reason for a waiting group message, and none for a closed conversation

- **Found by:** an independent test of the page, by a model.
- **Symptom:** A team message waited "until this person has used your invitation". A merge closed the open conversation without a word.
- **Cause:** `not_connected` had one text, and the page left a missing conversation silently.
- **Fix:** A group has its own text, and a closed conversation leaves a note.
- **Cost:** None.
- **Test:** `MergedDraftTest.openConversationThatAMergeClosesLeavesANote`, `GroupTest.queuedGroupMessageWaitsForAMemberAndNotForAnInvitation`
