# ST47: deleting the old entry of a resent message cancels the pending resend

**Found by.** An independent test of upgrades, by a model.

**Symptom.** A program resent a message, and deleted its `unconfirmed` entry. The outbox was empty, and nothing arrived. On 0.3.0 the resend arrived.

**Cause.** The fix of [GR5](GR5.md) deleted every send with the same first ID.

**Fix.** A pending resend is deleted only by its own ID, which is the one that the conversation shows. The first version caused [ST52](ST52.md) and [ST53](ST53.md).

**Cost.** The text stays on disk in that resend, which the outbox lists.

**Test.** `MessageIdentityTest.deletingAnEarlierSendKeepsItsPendingResend`; `deleting_first_send_cancels_resend.py`.
