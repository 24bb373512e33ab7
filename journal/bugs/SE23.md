# SE23: a receipt skips its privacy delay while an earlier reply is queued

**Found by.** an independent test of weeks of use across zones, by a model.

**Symptom.** A carrier that delivered a message got the receipt's envelope seconds later, which marks the phone as a recipient.

**Cause.** Since [SE14](SE14.md), acknowledgments in a queued reply stay pending. They counted as a running delay, whose time had passed.

**Fix.** Only an answer that no queued envelope holds counts as a running delay.

**Cost.** None.

**Test.** `ReceiptTest.receiptIsDelayedWhileAnEarlierReplyIsQueued`; `receipt_skips_privacy_delay.py`.
