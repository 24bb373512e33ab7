# An operator command deleted the latest state of a copied-over node

- **Found by:** the tester of revocations and updates
- **Symptom:** `network health` kept the state from before an earlier restore, which lacked the keys of a relay's reports.
- **Cause:** The fix of [RO7](RO7.md) took the highest segment number for the latest time, but a restored node numbers its segments lower.
- **Fix:** That part of the fix is undone: the command is refused, names the node's directory, and deletes nothing.
- **Cost:** Such a backup needs `store select`, which the restore steps now say.
- **Test:** `DirectoryRestoreTest.backupThatWasCopiedOverEarlierOnesKeepsEveryStateUntilOneIsSelected`
- **Rejected:** Selecting by the files' times, which a copy may lose, or by the relays' contacts, which says nothing about messages. States of two histories each hold data that the other lacks.
