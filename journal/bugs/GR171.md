# GR171: a late answer to an invitation moves a name to another contact

- **Found by:** `ContactConvergenceTest`, seeds 28, 457 and 563.
- **Symptom:** The owner accepted a known device's invitation as NAME, and gave NAME to another contact before the answer. If that contact was then renamed, the answer took NAME, and later sends to it went to the first device.
- **Cause:** A pending name yielded only to a present name, not to a former one.
- **Fix:** Giving a name to a contact withdraws every other contact's pending claim to it.
- **Test:** `LateInvitationTest.lateAnswerDoesNotTakeANameThatAnotherContactHasHadSince`.
