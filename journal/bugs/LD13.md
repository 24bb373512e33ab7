# LD13: a held message in a backup is listed as new again

**Found by.** An independent test of the core under load, by a model.

**Symptom.** A paging client got it twice after a restore.

**Cause.** Its release took a new list number on both disks.

**Fix.** An entry that is due by the restore keeps its number, and is not handed out. The first version did that for every held entry, so `receive` and paging skipped
one that the lost disk cannot have released. That one now stays new.

**Cost.** A client can miss a message that became due between the loss of the disk and the restore; the conversation shows it. The backup does not tell when the disk was lost.
A lost disk whose clock was ahead of that of the restore can have released a message that is not due ([K24](K24.md)).

**Test.** RestoreRepeatTest.messageThatWasHeldInTheBackupIsNotListedAsNewAgain (deleted in f9dde649), `HeldMessageTest`; `held_message_repeats_after_restore.py`.
