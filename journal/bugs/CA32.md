# CA32: one device without a position uses up a relay's reports

- **Found by:** an independent test of the gateways and the radio, by a model.
- **Symptom:** A computer without a position stayed beside a relay. A daily courier never got a report, and `network health` showed `silent`.
- **Cause:** Each transmission lowered a report's weight, and 25 ended it. That device neither uploads a report nor carries it.
- **Fix:** Only a visit with the zone key's signature lowers the weights; such a phone puts the report into the log. Among equal weights the newest report leads, since other visits no longer rotate them.
- **Cost:** A relay whose visitors all lack a fix sends each of them up to 4 envelopes.
- **Test:** `OperatedNetworkTest.neighborWithoutAFixLeavesTheLatestReportToACourier`, `relayStopsSendingAReportOnceManyEnrolledVisitorsHaveIt`
