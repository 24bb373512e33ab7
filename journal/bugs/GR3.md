# GR3: a report or an introduction is discarded while two members connect

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** Of two team members that had not exchanged a packet, the report of the one with the higher key never arrived.

**Cause.** The loser of two crossed pair handshakes starts its session over, which cancelled all pending notices, as is right only for a new device.

**Fix.** A new session keeps reports and introductions. Replacing or removing a contact withdraws the introductions to it and of it, while a report goes on to its next device.

**Cost.** None.

**Test.** `ReplacementReportTest`; `crossed_team_handshake_drops_replacement_report.py`.
