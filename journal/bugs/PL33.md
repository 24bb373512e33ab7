# PL33: a fade of 420 ms ended a relay's visit

- **Found by:** a review of the platform code against Linux's and Android's sources, by a model. Nothing ran on a radio.
- **Symptom:** By reading: the links that a relay dials had Linux's default supervision timeout, and the simulation 5 s.
- **Cause:** `bluetooth.conf` did not set it.
- **Fix:** It sets 5 s, as Android does.
- **Cost:** A phone that has left holds a channel for up to 5 s. Installed relays need the new file.
- **Test:** `BleTransportTest.relayConfigurationHasTheSimulatedSupervisionTimeout`; `tools/relay-hardware` finds it in the HCI trace.
