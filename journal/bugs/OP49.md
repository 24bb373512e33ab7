# OP49: relays address their reports to the former office's zone

- **Found by:** a review of `network update --office`, by a model.
- **Symptom:** A relay that was provisioned before the move keeps the old zone in its envelopes. Under light load they arrive, since every copy spreads. Under load, routing favors the old zone; the loss has not been measured.
- **Cause:** A relay learns the operator's zone from its invitation, and receives no message afterwards.
- **Fix:** Open. Ten days of direct encounters with the moved node did not change the zone. Only the network file reaches relays, and the office's zone in it would disclose the office to whoever takes a relay or a phone, after every move.
- **Cost:** To move a relay's reports, revoke and provision it again.
- **Test:** `OperatedNetworkTest.reportIsAddressedToTheZoneOfAMovedOffice` is expected to fail
