# PG128: the office's page offered removals without their meaning (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** "Remove contact" made a worker depart, under the usual text about blocking. "Remove group" failed for the sheet's groups.
- **Cause:** The menu knew nothing of the sheet.
- **Fix:** The dialog names the departure and the sheet, and a group of the sheet with members offers no removal.
- **Cost:** None.
- **Test:** `OfficePageTest.removingAWorkerWarnsOfTheDepartureAndTheSheetsGroupsOfferNoRemoval`.
