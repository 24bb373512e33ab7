# LD13: a held message in a backup is listed as new again

**Found by.** An independent test of the core under load, by a model.

**Symptom.** A paging client got it twice after a restore.

**Cause.** Its release took a new list number on both disks.

**Fix.** An entry from a backup keeps its number.

**Cost.** A client that has paged past it misses one that the lost disk never released. The conversation shows it.

**Test.** `RestoreRepeatTest.messageThatWasHeldInTheBackupIsNotListedAsNewAgain`; `held_message_repeats_after_restore.py`.
