# GR116: a member that accepts a team after an author has left never gets that author's messages

**Found by.** An independent test of the core through clients' requests, by a model.

**Symptom.** Bob wrote and left, and Carol then accepted. Her copy ended `unconfirmed`, and his contact for her stayed `connecting`.

**Cause.** Only a restored node connected to a member that had left ([GR58](GR58.md)).

**Fix.** The notice of a leave ends with the byte 1 if its author has pending messages. Each node stores and forwards that mark, and connects to such a member for 72 h, under the conditions of GR58.
A first attempt connected to every recent leaver, which would make each member that declines a contact that never connects.

**Cost.** One byte, which 0.3.0 ignores. The bug remains where the mark is missing: 0.3.0 does not forward it, and an entry with a name of 72 bytes has no space for it. As in GR58, it also remains for a member that was added over 15 minutes after the author, and gets the leave before the author's earlier entry.

**Test.** `LeaverMessageTest`, with 400 seeds once; `leaver_message_misses_late_acceptor.py`. `LeaverMessageTest.messageOfALeaverWithTheLongestNameArrives` is expected to fail.
