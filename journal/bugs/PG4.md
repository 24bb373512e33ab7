# PG4: the replacement dialog left out what a stolen phone could still read

- **Found by:** an independent test of the chat page, by a model.
- **Symptom:** It said "The old phone gets nothing new", and that phone then read a team message and a list message.
- **Cause:** The dialog listed only the contact's own conversation, three messages at most, as of its opening.
- **Fix:** It lists every message that has left for that member, with its group, and follows changes while it is open. A deleted message cannot be named, since deletion erases it, so the dialog always states that such messages can still be read.
- **Cost:** One request for each group message in transit.
- **Test:** `GroupTest.replacementNamesTheGroupMessagesThatTheOldPhoneCanRead`
