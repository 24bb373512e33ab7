# PG25: Removing a contact erased others that the dialog did not name

- **Found by:** an independent test of the page and the commands, by a model.
- **Symptom:** With "Also remove the contact that alice introduced: bob", the page also erased Carol, whom Bob had introduced.
- **Cause:** The page listed direct introductions itself, and the node removes indirect ones too.
- **Fix:** The dialog asks the node for the list, as the command does, and says that their messages go too.
- **Cost:** One request before the dialog opens.
- **Test:** `ContactTest.removalNamesContactsThatWereIntroducedThroughOthers`
