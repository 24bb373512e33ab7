# GR101: deleted queued messages keep the outbox full long after their expiry

**Found by.** an independent test of groups and deletions, by a model

**Symptom.** 160 hours after a full outbox was deleted, it listed nothing, and took only 36 messages for another contact.

**Cause.** Each cancelled message has a notice of about its own size. A full outbox retains pending notices, and each was renewed at its expiry while the contact stayed out of reach.

**Fix.** Renewals stop at an eighth of the outbox, shared equally by the conversations. The other cancellations wait as tombstones or history, which a full outbox removes, and follow as earlier ones are answered.

Letting a full outbox remove pending notices was rejected: a send right after a cancellation would then leave the recipient a false gap.

**Cost.** The first notices still occupy the outbox for up to 72 hours. A contact that missed more cancellations than its share gets one share an hour, and shows the rest as a gap meanwhile. A gap stays if a full outbox has removed the tombstone.

**Test.** `CancellationQuotaTest`
