# LD20: a large list's last members get neither a new key nor a copy

**Found by.** an independent test of the core under load, by a model.

**Symptom.** After two removals, the last of 3,991 members got no further message.

**Cause.** Notices to absent members filled their share of the outbox, which is handed out from the first member on.

**Fix.** The last eighth of the share is for contacts with nothing pending, and a member that meets the owner needs none ([FU1](FU1.md)).

**Cost.** Silent members get an eighth fewer notices at a time.

**Test.** `ListDeliveryTest`; `list_key_notices_starve_last_members.py`.
