# K22: a resend after a restore is handed out again

- **Found by:** the project's own fault tests and reviews.
- **Symptom:** A recipient shows a message and is restored from an earlier backup. The resend is shown a second time.
- **Cause:** The backup has no record of the first send.
- **Fix:** Wherever a device knows that the lost disk had the message, the resend is listed but not handed out. The recipient's own record ([PG6](PG6.md)) did not
  survive a second restore, and came too late for a receipt that followed a refusal. The resend now says that an earlier send was acknowledged, and a queued one is
  sealed again when that receipt arrives. The recipient's record stays, for a sender that has lost or dropped the earlier send.

  If no receipt has reached the sender, no fix exists: "shown, and the disk was lost before the receipt left" and "never arrived" leave the same backup and the same sender.
  `receive` must return the resend in the second history, and so does in the first. I tried the other choice, to withhold every resend that was written before the restore.
  A program that uses `receive` then never gets a refused message, while its sender sees `delivered`, and the tests of resends after a restore failed. I withdrew it.
- **Cost:** None on the wire: another tag replaces that of the first send. A flag of its own would have changed the size of a direct slot. Sealing a resend scans the outbox's index.
- **Test:** `RestoreRepeatTest`. resendOfARefusedMessageIsNotHandedOutAgain (since f9dde649: `MessageIdentityTest.messageWhoseReceiptTheLostDiskNeverSentIsNotHandedOutAgain`) shows the remainder, and is expected to fail.
- **Outcome:** Fixed by [message identities](../message-identity.md). Such a message arrives by itself as a possible duplicate, which `receive` returns only on request. Test: `MessageIdentityTest.messageWhoseReceiptTheLostDiskNeverSentIsNotHandedOutAgain`.
