# GY2: a hub with a full disk passes no revocation

- **Found by:** a lead of the tester of the connectors, a model, by reading.
- **Symptom:** It kept admitting the revoked gateway, and the others never got the file.
- **Cause:** The hub used a network file only once its store had it, and tried again only at the next connection.
- **Fix:** A hub that is no gateway obeys and passes on the file from memory. Hubs and gateways try each minute to store it, and log a warning.
- **Cost:** A restart before the disk has space forgets the file until a gateway brings it again.
- **Test:** `GatewayStallTest.hubWithAFullDiskObeysAndPassesARevocation`
