# GR22: a report or an introduction expires silently after 72 h

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** A contact that was out of reach for three days never got the report, and kept writing to the stolen phone.

**Cause.** The notice was submitted once, and removed at its expiry.

**Fix.** An unanswered report or introduction stays in the outbox, and is renewed under the same ID in its last hour. With a new ID, a round trip of over 72 h would never have ended the repeats. An introduction is not renewed while its subject is reported.

**Cost.** One envelope every three days for each notice to a silent contact, until it answers or is removed.

**Test.** `ReplacementReportTest`; `replacement_report_expires_silently.py`.
