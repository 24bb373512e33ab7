# A relay saw which visitor got a key grant from its blocks

- **Found by:** the tester of the carrying layer
- **Symptom:** The recipient of a grant ended its relay link and dialed again; other visitors did not.
- **Cause:** A grant set the node's reload flag, and a reload closes every link.
- **Fix:** The keyring takes the granted enrollment in place, and the statement to the offices is marked as due. Nothing reloads.
- **Cost:** None.
- **Test:** `OwnerInvariantTest` (`INCOMING_KEY_GRANT`)
- **Rejected:** Deferring the reload until no relay link is open: a phone that lives beside a relay would wait for ever.
