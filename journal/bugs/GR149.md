# GR149: a message that was lost before a merge of two contacts takes over 48 h

**Found by.** The [audit of the tests](../test-audit.md), by a model.

**Symptom.** Two devices connected in a direct meeting, and each lost a message to the other. One then accepted the other as an existing contact's new phone.

| Arrival, in hours after that | The accepting side's message | The other's |
|---|---|---|
| 0.4.0 | 1 | 25 |
| The rebuilt layer | 50 | 50 |
| Either, without the merge | 50 | 50 |

**Cause.** A channel that has carried no envelope assumes a delay of 6 h, which gives a timeout of 51 h. The merge of 0.4.0 sealed the moved messages again, and their arrival gave the peer a shorter timeout. A merge now moves no message.

**Fix.** `contact accept` seals the accepted device's items again, as the handshake does if the device has no keys.

The 51 h remain without a merge. Starting from the delay of the node's other channels would shorten them, but changes the re-sends of every new channel, and needs a replay first.

**Cost.** One envelope for each pending item, at that command.

**Test.** `ContactIdentityTest.lostEnvelopesAreSentAgainWithinTwoDaysOfAMerge`.
