# SE6: after a long power-off, expired messages fill the outbox

**Found by.** an independent test of two months of use, by a model

**Symptom.** Every send was refused, although all stored messages had expired.

**Cause.** A full outbox judged expiry by the confirmed time, which was five weeks behind. A full inbox did the same.

**Fix.** Both free space by the estimated time: the confirmed time and the gaps in which the node was off. The wall clock was rejected for this, because a date that is mistyped on a running node would then evict pending messages. [SE5](SE5.md) ends the lag itself.

**Cost.** A node that starts with a date far ahead, and whose mailbox is full, evicts messages that have not expired.

**Test.** `PowerOffTest`
