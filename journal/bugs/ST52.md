# ST52: deleting the first send discards its receipt, so `receive` returns the resend

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** The recipient had received a message, and restored an older backup. The sender resent it, and deleted the acknowledged first send. `receive` returned the message again.

**Cause.** The fix of [ST47](ST47.md) keeps the pending resend, but only the deleted record held the acknowledgment that tag 34 states.

**Fix.** Before the deletion, the resend stores the hashes of the devices that acknowledged, and further resends inherit them. Stopping the resend instead would lose the message.

**Cost.** 8 bytes for each such device, up to 255, in the outbox record. In a full store they stay in memory until the record's next save. A receipt that arrives after the deletion is not recognized, and a blocked member's is not kept. The retention does not keep them either ([ST58](ST58.md)).

**Test.** `MessageIdentityTest.resendKeepsTheAcknowledgmentOfADeletedSend`, `acknowledgmentSurvivesRandomResendsDeletionsAndRestarts` and `acknowledgmentOfADeletedSendDoesNotApplyToANewDevice`; `deleted_first_send_forgets_receipt.py`.
