# GR1: accepting a team stops all encounters of a node

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** A node with a pending introduction got a replacement report about that contact, and then accepted a team with it. The request answered 500, and every later encounter failed, also after a restart.

**Cause.** A report was stored in the contact's referral, where it overwrote the introduction that the team's scan then required. The exception ended the scan of all groups, which runs at the start of each round.

**Fix.** Reports have their own records ([GR4](GR4.md)), so they overwrite nothing. The first scan converts those of 0.3.0, and drops a pending contact that has lost its introduction, which the team then offers again. A failing group no longer stops the others ([K38](K38.md)).

**Cost.** None.

**Test.** `ReplacementReportTest`; `report_of_introduced_contact_stops_all_encounters.py`.
