# LD8: the paging cursor skips all messages after a restore

**Found by.** An independent test of the core under load, by a model.

**Symptom.** New messages had numbers below the cursor.

**Cause.** A restore starts the numbers from the clock, which was ahead at an earlier restore.

**Fix.** No node knows the numbers of a lost disk, but a cursor above its own can only be one of them, and now pages from the restore. A backup whose numbers are ahead of the clock skips a block of them.

**Cost.** A client must continue from the last number of a page, which can be below its cursor.

**Test.** `RestoreRepeatTest.cursorFromAClockThatWasAheadSkipsNothing`; `cursor_skips_after_second_restore.py`.
