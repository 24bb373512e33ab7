# OP5: An old operator.json signs over later changes

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** An update gave a village that was added since a new zone and holder number, without a warning.

**Cause:** Only the file was taken from the node. The rows, holder numbers and couriers stayed old, and the evidence of the restore lasted for one command.

**Fix:** Each update holds an encrypted snapshot of that state (section 14). Opening the directory catches up with the node's file or network.dpn, before any command signs or issues. Provisions sign no file, so certificate numbers are now derived, and recognized among the node's contacts. A later file of 0.3.0 has no snapshot: every such command is then refused until the operator confirms an update with the current spreadsheet.

Rejected: refusing alone, which leaves an operator with an old backup unable to revoke; and recovering holders from key records, which name neither a village nor a courier.

**Cost:** An update of 300 relays grows by about 12 KB. The first file and relay editions do not.

**Test:** `DirectoryRestoreTest`.
