# GR69: a renewed report overrides the decline of a phone on 0.3.0

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** No receipt reached the reporter for eight days. Its renewal held the contact again.

**Cause.** Release 0.3.0 keeps no record of a decline, and forgets a notice's ID at its expiry ([GR44](GR44.md)).

**Fix.** None is possible at the reporter, to which a lost report and a lost receipt look the same. Without renewals, a lost report would leave a stolen phone in use.

**Cost.** The owner declines again, or upgrades.

**Test.** StolenDeviceTest.renewedReportStaysDeclinedAtARecipientThatIgnoresTheRepeatMark (deleted in 544dba20) is expected to fail. `renewed_report_overrides_decline_on_0_3_0.py` runs the real release.

**Outcome.** Gone: release 0.5.0 does not talk to 0.3.0.
