# GR14: a restart forgets that a message must be sealed again

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** A queued message had no envelope after a restart between a report and its decline.

**Cause.** A withdrawal removed the envelope durably, and marked its message only in memory. The same held for private travel and for a restored list. Private travel also made handshakes due only in memory, and did not repeat an erased zone update or receipt.

**Fix.** Each start compares the pending messages with the envelopes that the node holds, and seals those that lack one. That also repairs stores of 0.3.0, damage and evictions. An erasure saves the due handshakes and updates, and acknowledges the unexpired messages again.

**Cost.** One lookup for each pending envelope at a start, and a receipt for each recent contact after a private border.

**Test.** `ResealTest`, `OwnEnvelopeTest`; `restart_during_report_strands_queued_message.py`, `private_travel_never_reseals_after_restart.py`.
