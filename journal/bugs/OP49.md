# OP49: relays address their reports to the former office's zone

- **Found by:** a review of `network update --office`, by a model.
- **Symptom:** A relay that was provisioned before the move kept the old zone in its envelopes. Under load, routing favors that zone, and reports expired.
- **Cause:** A relay learns the operator's zone from its invitation, and receives no message afterwards.
- **Fix:** After a move, the file names the office's zone in its settings section, which phones of 0.3.0 pass to relays unchanged; a new section would break the edition's signature. A relay addresses that zone. This had been rejected as a disclosure, but each report shows its zone to every visitor anyway.

  Prototypes ran on real nodes in a row of five zones, with the relay in the middle, the office moved from one end to the other, and two seeds. The load crossed BLE links of 3 s.

  | Reports that arrived | Old zone | New zone | Both |
  |---|---|---|---|
  | No load | 18 of 18 | 18 | 18 |
  | 100 messages a day from each phone | 8 of 18 | 18 | 18 |
  | 400 messages a day | 0 of 18 | 9 | 12 |
  | The node lives outside the named zone; a courier every second day | 48 of 48 | 0 | 18 |

  Both zones double the reports, of which a visitor takes only four envelopes. So the relay uses the new zone alone, and for the last row, a node that is enrolled in that zone receives in it wherever it lives.
- **Cost:** After a move, every holder of the file can read the office's zone. A worker who is enrolled in that zone and lives in another tests both. A node that is restored from before the move misses reports until the next operator command enrolls it at the office. After a second move, a node that never lived in the first zone misses a relay's reports until that relay has the update. A relay of 0.3.0 keeps the old zone. After a move under 0.3.0, run `network update --office` once.
- **Test:** `OfficeMoveTest`, `ChangedRowTest.relayEditionNamesTheOfficeZoneOnlyAfterAMove`
