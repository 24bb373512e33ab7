# GR12: a false gap and a wrong order after an unblock

**Found by.** An independent test of contacts and groups, by a model.

**Symptom.** After a removal and an unblock, or on a new phone, a conversation showed a gap for messages that had arrived, and a pending message at the wrong position.

**Cause.** A new session renumbered the stream from its oldest pending message, so each later number that was no longer pending looked lost.

**Fix.** Numbers never change. A new session starts a new stream, and an older message says that it is from a former one (tag 29). The recipient keeps the former streams of the same device, and shows no gaps in one that it does not know. Continuing the stream was no option, because 0.3.0 expects a new numbering.

**Cost.** 8 bytes in each message of a channel that has reconnected, as after a restore. A new phone shows no gap among the messages written for the old one. A recipient on 0.3.0 shows a false gap before a message that was pending at the reconnection.

**Test.** `MessageIdentityTest`; `false_gap_after_unblock.py`, `unblock_shows_false_gap.py`.

**Outcome.** Gone: release 0.5.0 does not talk to 0.3.0.
