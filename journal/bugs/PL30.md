# PL30: a relay's connect waited for the next scan cycle

- **Found by:** a review of the platform code against Linux's and Android's sources, by a model. Nothing ran on a radio.
- **Symptom:** Modelled: a third of a passing team uploaded, and the median time to an encounter was 6.9 s.
- **Cause:** Linux's discovery reports a peer once in 10.24 s, and a connect starts at the next report.
- **Fix:** A daemon pauses its discovery while it dials; see [the options](../ble-dialing.md#linuxs-discovery).
- **Cost:** Two calls to BlueZ for each run of dials.
- **Test:** `BleTransportTest.relayReachesPassingTeamOfTen`, `BluezDiscoveryTest`, `tools/relay-hardware`
