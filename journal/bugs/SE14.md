# SE14: receipts are lost with the message that carries them

**Found by.** an independent test of weeks of use across zones, by a model.

**Symptom.** A member cancelled a reply, or gave it a TTL of 1 h, and the 10 messages that it had received ended `unconfirmed`.

**Cause.** Acknowledgments counted as sent once they were sealed. A message's envelope may be withdrawn (cancellation, deletion, a replaced notice, a removed member's copy) or expire early.

**Fix.** They stay pending, also on the disk, until a copy of an envelope with a full lifetime has left. This needs no step at each withdrawal, and survives a restart. A first version let the separate receipt go whenever it was due; that cost an envelope for each reply that waits 4 to 12 h, so the receipt now waits while a pending message holds all acknowledgments.

**Cost.** A separate receipt after a reply with a TTL below 71 h, and after a restart with a queued reply.

**Test.** `ReceiptTest`; `receipts_lost_with_carrying_message.py`, also with `--short-ttl`.
