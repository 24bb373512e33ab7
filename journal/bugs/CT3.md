# CT3: a running hub stays on its old port

- **Found by:** the tester of the clients, a model.
- **Symptom:** The hub passed on the file that changed its port, and every gateway then dialed a closed one.
- **Cause:** The listener was opened once, while the dialers followed each file.
- **Fix:** The transport opens the port of the current file, and tries again every 10 s with a warning. A node that becomes a hub while it runs starts its queues too.
- **Cost:** The earlier port stays open until the restart, so that gateways with the earlier file can fetch the new one.
- **Test:** `GatewayTransportTest.hubFollowsThePortOfItsNetworkFile`
