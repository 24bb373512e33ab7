# TA6: a colleague who was chosen with 0.5.0 left the recipients at any problem (fixed)

- **Found by:** The tester of the alarm fixes.
- **Symptom:** While a deputy's phone was replaced, the deputy was no recipient, and nothing warned.
- **Cause:** Any unreachable person of the office's unsigned log was taken for an unmarked supervisor, and replaced.
- **Fix:** That guess only adds the supervisor. A choice now stores whether the person was the supervisor, and only then does another's mark replace a reachable one.
- **Cost:** A supervisor who departed before the office's upgrade raises the warning until the owner removes that recipient. One who was chosen with 0.5.0 and changes role stays a recipient.
- **Test:** `AlarmRecipientTest.colleagueStoredAsABareIdStaysWhileItsPhoneIsReplaced`, `colleagueStaysAfterATermAsTheFirstSupervisor`.
