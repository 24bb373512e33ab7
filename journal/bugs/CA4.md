# CA4: a kill makes an urgent message an ordinary one

**Found by.** an independent test of the carrying core, by a model.

**Symptom.** After a kill, the envelope was offered without the urgent bit and with a fifth of its weight.

**Cause.** Both reached the disk only with the routing state, minutes later.

**Fix.** Each start applies the outbox entry's flag again, and the initial weight if no copy has left.

**Cost.** None.

**Test.** `OwnEnvelopeTest`; `kill_clears_urgent_flag.py`.
