# LD5: `message resend --all` stops at the first refusal

**Found by.** An independent test of the core under load, by a model.

**Symptom.** One team message without recipients kept all later ones from being resent. A refusal midway returned 409 although earlier resends were committed.

**Cause.** One exception ended the loop, and the batch committed its prefix.

**Fix.** Each message is tried. The call returns those that it sent, and is refused only if it sent none; the command repeats it until then. With `--all`, a message that can never be sent is skipped.

**Cost.** None.

**Test.** `MessageCommandsTest.resendOfAllReportsEachResendAndSkipsAMessageWithoutRecipients`; `resend_all_blocked_by_removed_member.py`, `field-80-resend-all-stops.py`.
