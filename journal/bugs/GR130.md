# GR130: a list reports a message to a member's previous phone as lost

**Found by.** An independent test of recent fixes through clients' requests, by a model.

**Symptom.** The second phone was removed, invited and added again, and restored a backup. The owner saw a loss, and the resend gave that phone a message from before it existed.

**Cause.** The fix of [GR122](GR122.md) moved the index, with its receipts, to a contact without the removed one's device history.

**Fix.** That fix is undone.

**Cost.** GR122 is open again.

**Test.** `ReadmissionTest`; `reused_list_index_reports_false_loss.py`.
