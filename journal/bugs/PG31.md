# PG31: An erased name stayed with the contacts that it had introduced

- **Found by:** an independent test of the page and the commands, by a model.
- **Symptom:** They still showed "Introduced by NAME", and the log held the name.
- **Cause:** Each contact has a copy of its introducer's name, which the deletion did not reach.
- **Fix:** Deleting a removed contact's conversation replaces those copies with "?".
- **Cost:** A shared team's signed roster still holds the name that its creator gave.
- **Test:** `BlockTest.deletingARemovedContactsHistoryErasesItsName`
