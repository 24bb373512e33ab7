# OP4: Correcting a relay's position disables it while it shows `ok`

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** The relay took itself to be in another zone, and refused every phone.

**Cause:** Its position is in its certificate, which the update kept.

**Fix:** operator.json records each certificate's position. An update that leaves it in another zone than its village revokes the certificate, after a confirmation that names the next step. A relay also reports its zone, and one in a wrong zone has the state `warning`, which finds the relays that 0.3.0 misplaced. Moving the relay through the file was rejected: phones of 0.3.0 rebuild the relay edition from fixed sections, so it cannot gain one.

**Cost:** Such a relay must be installed again. operator.json has version 3.

**Test:** `ChangedRowTest.certificateIsRevokedOnlyIfItsPositionIsInAnotherZone`, `RelayHealthTest`.
