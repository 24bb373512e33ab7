# CL47: no block reaches a relay on a radio that sends under 16 frames an hour

- **Found by:** an independent test of the gateways and the radio, by a model.
- **Symptom:** At SF11 and 1%, a phone spent each hour's airtime on the start of the same upload, and its message stayed `sent`.
- **Cause:** An upload takes 9 frames. The hourly limit then paused the phone for 62 minutes, and the link timed out after about 30, which discarded the partial record.
- **Fix:** Below 4,096 bytes an hour, the timeout is at least 75 minutes. Refusing these settings was rejected: two phones can use them, and a relay that has one would no longer start.
- **Cost:** A link whose peer has left keeps its slot for that long. The phone must stay in range for an hour or more, and both ends need the fix.
- **Test:** `LongRelayLinkTest.uploadContinuesAfterThePauseOfAnHourlyAirtimeLimit`
