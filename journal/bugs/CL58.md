# CL58: a listing for an unknown name was silently empty

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** `inbox --contact NAME` and `outbox --contact NAME` printed nothing and succeeded after a typing error. A paging script missed every message after a rename.
- **Cause:** The filter matched no channel, which was not an error.
- **Fix:** The API refuses with `unknown_contact`, unless a contact has the name, or a removed one with messages in either list. That is the rule of `message delete --contact`.
- **Cost:** A program that polls a name before the contact exists, or after its history is deleted, must accept the refusal.
- **Test:** `MessageCommandsTest.listingRefusesAnUnknownNameButNotThatOfARemovedContact`
