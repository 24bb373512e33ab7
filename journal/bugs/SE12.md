# SE12: a list's message outlives the notice of its replaced key

**Found by.** an independent test of weeks of use across zones, by a model.

**Symptom.** After two removals, a member that was out of range for 3.5 days never got a message that had 48 h left.

**Cause.** Dropping a key ends the repeats of its notice. A member whose notice was still pending stayed covered by the shared envelopes, although the notice expires before later messages do.

**Fix.** Such a member gets a copy of each message that expires after the notice.

**Cost.** Those copies, within the notices' share of the outbox.

**Test.** `ListAbsenceTest.messageArrivesAfterTheNoticeOfItsReplacedKeyHasExpired`; `list_key_expires_after_rotation.py`.
