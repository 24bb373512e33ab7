# PG111: seven small faults around alarms in the page (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** Removing a recipient gave no warning. Deleting an open alarm silenced it unannounced. A second tab kept old recipients. A dialog swallowed the tap on Acknowledge. The tab's title showed no alarm. Cancel stayed active during an erasure. "Keep messages" claimed to start at once.
- **Cause:** Missing texts; choosing recipients raised no event; a modal dialog makes the banner inert; a form did not know that it was busy.
- **Fix:** The dialogs and the title say it, the choice raises an event, the dialog passes that tap on, and Cancel is disabled during a request.
- **Cost:** Choosing recipients makes each page list its conversations once more.
- **Test:** `AlarmReportTest`: the tests of a removed recipient, of many alarms, of the deletion and of the erasure.
