# PG29: A second tab kept showing messages after a wipe

- **Found by:** an independent test of the page and the commands, by a model.
- **Symptom:** It kept names and texts, under the notice of an outage.
- **Cause:** Only the tab that asked for the wipe was replaced.
- **Fix:** That tab tells the others. A page cannot tell a wipe by the command line from an outage.
- **Cost:** None.
- **Test:** `DeviceTest.wipeErasesTheNodeAndEachTab`
