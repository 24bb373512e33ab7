# OP49: relays address their reports to the former office's zone

- **Found by:** a review of `network update --office`, by a model.
- **Symptom:** A relay that was provisioned before the move keeps the old zone in its envelopes. Under light load they arrive, since every copy spreads. Under load, routing favors the old zone; the loss has not been measured.
- **Cause:** A relay learns the operator's zone from its invitation, and receives no message afterwards.
- **Fix:** Open. Ten days of direct encounters with the moved node did not change the zone. Only the network file reaches relays, and the office's zone in it would disclose the office to whoever takes a relay or a phone, after every move. A field that only relays can read was considered, and not built: phones of 0.3.0 rebuild a relay's edition from the sections that they know, so a new section would break its signature, and a setting holds only a number.
- **Cost:** To move a relay's reports, revoke and provision it again.
- **Test:** `OperatedNetworkTest.reportIsAddressedToTheZoneOfAMovedOffice` is expected to fail
