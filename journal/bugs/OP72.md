# OP72: two gateways in one village pass the check

**Found by.** an independent test of the app and the tools, by a model

**Symptom.** `--add-gateway Market --add-gateway market` forecast a gateway without a peer.

**Cause.** The check counted options, not villages.

**Fix.** It counts the variant's gateway villages.

**Cost.** None.

**Test.** `NetworkForecastCommandTest.badVariantIsRefusedBeforeAnyReplay`
