# PG27: The confirmation of a restored phone promised a cut-off

- **Found by:** an independent test of the page and the commands, by a model.
- **Symptom:** The dialog said that the old phone cannot read new messages. That phone then took the channel back, and read them.
- **Cause:** The fix of PG4 showed the text of a replacement for a restore too. Both phones of a restore have the same keys, so only a replacement cuts one off.
- **Fix:** The dialog says that the old phone can take the conversation back, and names the replacement.
- **Cost:** None.
- **Test:** `ContactTest.confirmationOfARestorePromisesNoCutOff`. The finder's script still exits with 1, since it expects the behavior that the former text described.
