# GR170: a block and a new invitation leave a false gap

- **Symptom:** Alice cancelled a message, its void was lost, and she removed Ben and invited him again. Ben showed a missing message for good.
- **Cause:** Only an open conversation sent its voids, and the removed contact's never opened again.
- **Fix:** A private conversation's voids are due whenever its device has a usable contact.
- **Test:** `LateInvitationTest.cancellationThatABlockHasOvertakenLeavesNoGap`. `newContactAfterABlockShowsNoGap` has four other histories, which had no false gap.
