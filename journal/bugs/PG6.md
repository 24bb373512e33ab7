# PG6: a message that only the lost phone had cannot be sent again

**Found by.** An independent test of the chat page, by a model.

**Symptom.** It stayed "Delivered", and the restored recipient kept a gap.

**Cause.** Only messages that were still pending got a refusal.

**Fix.** A sender that learns of a restore lists its delivered messages, and the recipient answers with those that it lacks (`LossCheck`). They stay `delivered`, count as refused, and can be resent. The page shows them as missing, with Send again, and `recipients` marks who has `lost` one. The recipient's gaps would not do: teams have none, and a message in transit is a gap too.

In the first version, `receive` returned such a resend, which a load with `resend --all` showed as repeats. The recipient now remembers the IDs that it has reported (`LostMessages`), and only lists the resend.

**Cost.** One envelope for each 28 messages of the last 30 days, up to 1,000 messages. The query is not renewed after 72 h, and 0.3.0 does not answer it. The resend is listed again, but not for a cursor of the lost disk ([LD30](LD30.md)).

**Test.** `RestoreRepeatTest.messageThatOnlyTheLostDiskHadCanBeSentAgain`, `page.ResendTest`.
