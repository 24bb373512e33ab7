# GR6: a resend is shown twice after an unblock

**Found by.** An independent test of contacts and groups, by a model.

**Symptom.** `receive` returned a message twice after an unblock, a second invitation, a short retention or a full inbox.

**Cause.** A message had no identity. Duplicates were found by the local channel, or by the position and the text, which a new session, a deletion or an eviction destroys.

**Fix.** A resend states the ID and the time of its first send (tag 28). The inbox indexes each shown message by that ID and its author's device, and keeps the entry without its text for 33 days. The sender refuses a resend after 30 days. A full inbox keeps an eighth of its quota for such entries, and refuses a resend from before the newest that it has dropped, unless the position is known to be missing. The position still decides for packets and records of 0.3.0 (`RepeatDetector`).

I dropped the idea of trusting the position for every resend: a stream that a new channel numbers again could then hide a new message.

**Cost.** 13 bytes in a resend, about 10 in each inbox record, and 17 in each direct data slot. A deleted message leaves its ID, times and author on disk for up to 33 days. A resend to a list goes to each member separately, because 0.3.0 would reject a signature that covers the new option.

**Test.** `MessageIdentityTest`, `ContactMigrationTest`; `resend_after_unblock_shown_twice.py` and the scripts of GR7, GR18, GR20, LD2, LD3 and LD9.
