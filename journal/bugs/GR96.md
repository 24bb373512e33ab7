# GR96: a member with 12 pending channels does not get a list's message from its owner

**Found by:** an independent test of variants of earlier bugs, by a model.

**Symptom:** A member with one unacknowledged team message, or with 6 connecting contacts, met the owner 6 times and got nothing.

**Cause:** [FU1](FU1.md) gave lists' owners only the spare entries of a direct offer.

**Fix:** Up to 3 owners follow the 3 latest channels in every offer, and the summary of [CA33](CA33.md) lists the others on a fast link. The summary alone would not do: an owner of 4,000 members has more chance matches than a request has entries.

**Cost:** Up to 3 entries of the first offer, which matters only on a packet radio or with a peer of 0.3.0.

**Test:** `BusyDirectDeliveryTest`; `busy_member_misses_list_message.py`.
