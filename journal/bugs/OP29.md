# OP29: a contact that is added under a date that is too late carries nothing

**Found by.** an independent test of the operator's tools, by a model.

**Symptom.** After the date was corrected, no message arrived until the wrong date came.

**Cause.** A new node confirms its first date, so the handshake's chains started in the future. A sender stays in a chain's first epoch, but no recipient tested that. The daily repair discarded the first handshake, and the daily erasure could ratchet its keys past today.

**Fix.** A recipient tests a future chain's first epoch. The repair waits for the first handshake, and then resets the channel as before. The keys of an unfinished first handshake are not erased, since the record holds their secrets anyway.

**Cost.** A relay that was installed under such a date uses one key until that date.

**Test.** `LateDateTest`; `contact_added_with_late_date_loses_messages.py`, `relay_installed_with_late_date_stays_silent.py`.
