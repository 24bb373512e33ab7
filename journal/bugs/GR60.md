# GR60: a replaced holder of an invitation becomes the contact again after a restore

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** Alice replaced the phone that had used her invitation, and restored a backup with only that invitation. That phone reconnected, and got a private message.

**Cause.** The restore undoes the replacement, and the invitation is open again. The first holder answers it by [K14](K14.md)'s chain.

**Fix.** None; the bug is open. The backup holds nothing that tells the first holder from the intended one, and the next device shares no secret with it. Withholding messages until the owner confirms the device would make every such recovery manual, and was not built.

**Cost.** As with any backup from before a replacement, the owner must replace the contact again.

**Test.** `HolderKeyTest.replacedHolderDoesNotBecomeTheContactAgain` (expected to fail), `replaced_holder_takes_over_contact.py`.
