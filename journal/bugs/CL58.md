# CL58: a listing for an unknown name is empty

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** `inbox --contact NAME` and `outbox --contact NAME` print nothing and succeed after a typing error or a rename.
- **Cause:** The name is a filter, which matches no message. This breaks no promise.
- **Fix:** None. A refusal with `unknown_contact` was built and undone: a program for release 0.3.0 that lists a removed, erased or not yet added contact gets an empty list, and must keep working.
- **Cost:** A program that filters by name must follow renames, or list everything and select by `contact_id`.
- **Test:** `MessageCommandsTest.listingByNameKeepsWorkingAfterARemovalAndADeletion`
