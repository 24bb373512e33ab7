# CL7: a full disk refunds a gateway's usage at each restart

**Found by:** an independent test of the clients and connectors, by a model.

**Symptom:** A gateway on a full disk spent the hour's allowance again after each restart.

**Cause:** A failed write of `gateway-usage` was only logged.

**Fix:** A capped gateway pauses until the usage is stored ahead, as the radio does. It retries every 10 s.

**Cost:** A capped gateway on a full disk does not connect. It could not store new copies anyway.

**Test:** `DataBudgetTest.gatewayPausesWhileItCannotStoreItsUsage`.
