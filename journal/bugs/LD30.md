# LD30: a paging client gets the resend of a lost message again

**Found by.** The load of real daemons, with its record checker.

**Symptom.** After a restore and `resend --all`, 189 messages of one run were paged a second time.

**Cause.** The resend of a message that only the lost disk had ([PG6](PG6.md)) took the next list number.

**Fix.** It takes one of the numbers that the restore skipped, from the lowest. The lost disk had used at least as many, so its cursor is past them, and a new client still gets them.

**Cost.** A client that had paged only some of these messages can miss one ([LD34](LD34.md)). This fix also hid them from a new client, until [LD33](LD33.md).

**Test.** `RestoreRepeatTest.cursorOfTheLostDiskDoesNotReturnItsMessagesAgain`.
