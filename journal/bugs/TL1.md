# After a restore, relays that had not yet reported stayed silent

- **Found by:** the tester of the operator's and the owner's tools
- **Symptom:** The backup was made after `relay provision`, as the guide says. After its restore the relays' reports reached the node, and `network health` showed `silent`.
- **Cause:** A restored node holds each use of an invitation from its backup for `contact accept`, since the lost disk may have voided it. Nothing did that for relays.
- **Fix:** Once the directory is confirmed and has nothing to merge, each operator command accepts a provisioned relay that has used its invitation, and has no report in the inbox. A revoked relay's contact is removed before that.
- **Cost:** A relay's first reports after the restore can be missing.
- **Test:** `RelayContactsTest.relayThatFirstReports…`
- **Failed attempt:** Recognizing the case by the contact's state, which is `connecting` or `established` by the network's design, and never `invited`.
