# PG55: a replay's report hid a village that only sends

- **Found by:** an independent test of the pages, by a model.
- **Symptom:** It lost everything, and was in neither the map nor the table.
- **Cause:** Messages were grouped only by their recipient's village.
- **Fix:** The report also groups them by the sender's. The table has both directions, and the order and the map follow the worse one. `delivery_by_village` is unchanged, since rows without a share could break its readers.
- **Cost:** None.
- **Test:** `ReportWriterTest.villageThatOnlySendsAndLosesEverythingIsShownFirst`
