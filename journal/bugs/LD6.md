# LD6: a message that is held back unseen is `delivered`

**Found by.** an independent test of the core under load, by a model.

**Symptom.** With the sender's clock an hour ahead, the recipient acknowledged a message that it did not show. Deleting the conversation then erased it unseen.

**Cause.** The receipt and the vaccine followed the storing.

**Fix.** The receipt follows the release. Deleting a conversation leaves a held message, like one in transit.

**Cost.** Its envelope gets no vaccine from the recipient, so with `receipts=0` only a direct exchange confirms it.

**Test.** `HeldMessageTest`; `held_message_reported_delivered.py`.
