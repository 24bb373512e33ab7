# Renaming a relay's contact made it silent

- **Found by:** the tester of the operator's and the owner's tools
- **Symptom:** After `contact rename` on the operator's node, health ignored that relay's reports, and its revocation left the contact.
- **Cause:** The directory finds a relay's contact by its name.
- **Fix:** The directory records the contacts' IDs in `.relay-contacts`, and each operator command gives a renamed one its name back.
- **Cost:** A contact that was renamed before the upgrade must be renamed back by hand.
- **Test:** `RelayContactsTest.renamedContact…`
- **Rejected:** Refusing the rename: the node does not know that it is an operator's, and the page renames too.
