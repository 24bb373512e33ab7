# OP70: the forecast refuses a spreadsheet without a courier's stop

**Found by.** an independent test of the app and the tools, by a model

**Symptom.** `--relays` reported "the network has no village called" for a removed or renamed stop.

**Cause.** The variant kept the couriers' stops.

**Fix.** It matches the rows and changes the stops with the code of `network update`.

**Cost.** None.

**Test.** `NetworkForecastCommandTest.spreadsheetMayRemoveAndRenameTheStopsOfACourier`
