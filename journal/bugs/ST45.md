# ST45: the resend of a message that an earlier release cancelled is `delivered`, and never shown

**Found by.** An independent test of upgrades, by a model.

**Symptom.** A message was cancelled on 0.2.0, or was one of over 16 on 0.3.0. After the upgrade, its recipient acknowledged the resend, and showed nothing.

**Cause.** Those releases stored a cancellation like a deleted message, and the recipient took it for a deleted send of the same message.

**Fix.** Such a record counts as a send only if its lifetime is not that of a cancellation, or the list of cancelled positions is complete there.
Otherwise it is a cancellation if it dates from before the first send's expiry, or was unexpired at the resend: a message that is not cancelled is resent only after its expiry.
In the remaining cases the resend is `refused`. Showing them, as 0.3.0 did, would repeat a deleted resend.

**Cost.** A further resend of a message whose resend 0.2.0 had deleted, or dropped as a duplicate, ends `refused` instead of `delivered`. So can one of a cancelled resend, which is not shown.
If a resend followed a cancellation or a refusal within the first send's lifetime, and was deleted before the upgrade at such a position, the next resend is shown again, as on 0.3.0.

**Test.** ResendMigrationTest.resendOfACancelledMessageIsShownOnce (deleted in 3169c042) and deletedResendIsNotShownAgain (deleted in 3169c042); `resend_of_cancelled_message_is_hidden.py`, `run_resend_matrix.py`.

**Outcome.** Fixed by [the upgrade](../upgrade.md): no record is matched by its position. Test: `ResendMigrationTest.resendOfACancelledMessageIsReceivedOnce`.
