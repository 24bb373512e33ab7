# FD76: replacing one of two contacts of a phone leaves the other

**Found by.** A review of faults that users of other messengers have reported, by a model.

**Symptom.** After `contact replace`, the old phone read team messages through its second contact. A group with both contacts never showed `delivered`.

**Cause.** Removal, replacement and membership acted on a contact, not on its device.

**Fix.** No duplicate arises any more ([GR2](GR2.md)). Those that 0.3.0 stored keep both sessions, since the other end may have both too. Removing one blocks both, replacing one merges the other into it, and a group refuses the pair. They also merge at a pair handshake, and one whose reply stays unconfirmed now sends a probe.

**Cost.** A merged contact with received messages stays as a removed conversation.

**Test.** `ContactMigrationTest`, on records of 0.3.0; `field-75-duplicate-contact-listed-twice.py`, `field-76-duplicate-contact-replaced-phone.py`.
