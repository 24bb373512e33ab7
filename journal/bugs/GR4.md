# GR4: a replacement report is ignored unless its subject is an accepted contact

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** The stolen phone read new messages if the report arrived while it was unknown, blocked, or offered by a pending team or another introducer.

**Cause.** A report was a state of one contact, and was acknowledged and dropped wherever that state was taken or the contact was missing.

**Fix.** A report is a record with the hash of the device's key. Loading or saving a channel looks its key up, so every path that gives a contact that key holds it: a team, an introduction, an unblock or an invitation. The replaced keys in an introduction are reports too. Declining removes the record. A check in each of those paths was rejected, since the next path would lack it. An unblock between a replacement and the new phone's handshake forgot the replaced key: the contact now returns as invited, with that key.

**Cost.** 17 bytes and a record for each report; at most 1,000 about unknown devices from one contact. A new record type.

**Test.** `ReplacementReportTest`; `report_ignored_for_pending_team_member.py`.
