# OP25: `network revoke ZONE_ID` revokes one village of the zone

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** "Revoked 1", while a smaller village of zone 1 stayed enrolled.

**Cause:** The revocation shared the lookup of `network enroll`, which maps a zone to its largest village, and echoed its argument.

**Fix:** A zone with several villages is refused with their names. The command prints the names that it has revoked.

**Cost:** None.

**Test:** `RevocationTest.zoneIdIsRefusedUnlessItHasOneVillage`.
