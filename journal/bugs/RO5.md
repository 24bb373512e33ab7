# RO5, CN17: changing a gateway's route ended the gateway

- **Found by:** the tester of a roll-out, and the tester of the connectors
- **Symptom:** `network enroll --courier` without `--gateway` exited with 0, and the hubs then refused the device.
- **Cause:** The flag was taken as given.
- **Fix:** The role stays unless `--gateway` or `--no-gateway` is given, and the command says which applies.
- **Cost:** A script that ended a gateway by omitting the flag needs `--no-gateway`.
- **Test:** `RevocationTest.gatewayStaysOne…`
