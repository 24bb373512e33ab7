# PG56: the map ignored couriers and gateways

- **Found by:** an independent test of the pages, by a model.
- **Symptom:** Neither was drawn, and a village with a gateway was still marked as cut off.
- **Cause:** Only the forecast knew them; the layout that the maps and the warnings use did not.
- **Fix:** `RelayLayout` holds them, for all three. A village that a courier or a pair of gateways connects is neither cut off nor weak.
- **Cost:** The unencrypted maps show couriers' routes, without their names.
- **Test:** `ZonePageTest.couriersAndGatewaysAreShownAndConnectTheirVillages`, `NetworkForecastCommandTest.mapShowsEnrolledGateways`
