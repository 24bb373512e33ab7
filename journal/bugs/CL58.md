# CL58: a listing for an unknown name was empty

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** `inbox --contact NAME` and `outbox --contact NAME` printed nothing and succeeded after a typing error or a rename.
- **Cause:** The name is a filter, which matches no message.
- **Fix:** The commands fail for a name that no contact and no stored message has.
- **Failed attempt:** A refusal in the API was built and undone: a program for release 0.3.0 that lists a removed, erased or not yet added contact gets an empty list, and must keep working. So the API is unchanged, and with `--json` the commands report the name on standard error and succeed.
- **Cost:** A script that reads the text output of such a name must add `--json`. A program that filters by name must still follow renames, or select by `contact_id`.
- **Test:** `MessageCommandsTest.listingRefusesAnUnknownNameButNotThatOfARemovedContact`. `listingByNameKeepsWorkingAfterARemovalAndADeletion` now uses `--json` throughout.
