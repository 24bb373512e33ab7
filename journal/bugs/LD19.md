# LD19: an unblock makes a pending team message skip members

**Found by.** an independent test of the core under load, by a model.

**Symptom.** The message reached only the members known so far, and was `delivered`.

**Cause.** To exclude the unblocked contact, every message stopped waiting for the rest of its roster.

**Fix.** The message records that one contact as excluded.

**Cost.** 8 bytes in the outbox record.

**Test.** `MemberStateTest`; `unblock_truncates_team_recipients.py`.
