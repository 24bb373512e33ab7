# FD93: a gateway peer whose name does not resolve is not reported

- **Found by:** an independent test of field conditions, by a model.
- **Symptom:** With a mistyped `--gateway-peer`, the log and `status` had no warning.
- **Cause:** `GatewayPeer` treated a failed lookup like a refused connection.
- **Fix:** It logs a warning with the name, as `--peer` does.
- **Cost:** None. `status` shows only `gateway_connections`.
- **Test:** `HubDialerTest.hostNameThatDoesNotResolveIsLogged`
