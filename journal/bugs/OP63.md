# OP63: a relay's first report needs a second round while it is quarantined (open)

- **Found by:** a lead of an independent test of the quarantine, by a model.
- **Symptom:** A phone comes from a new relay in the office's own zone, and meets the office over Bluetooth within the hour. The office gets the handshake, and the report only at the next meeting.
- **Cause:** A quarantined copy is in no offer. A query gets it, but the office learns the report's address only from the handshake, and a BLE visit has one round.
- **Fix:** None without a leak. A further query after a delivery would identify the recipient to the carrier, and offering the report would undo the [quarantine](CA27.md).
- **Cost:** A delay: the phone keeps the copy, and offers it once the hour has passed.
- **Test:** `OperatedNetworkTest.quarantinedFirstReportArrivesInOneRound`, which is expected to fail.
