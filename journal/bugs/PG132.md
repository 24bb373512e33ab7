# PG132: small faults of the office's page (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** A village hid its unused cards. A reused card had no next step. A long namesake lost its ID, and the search found few IDs. A removed member showed "Expired" early. A foreign or used card was refused only after the question.
- **Cause:** Missing texts and fields.
- **Fix:** The row has the unused cards, and the dialog the step. A name is cut before its ID, the search covers `staff_id`, and that member shows "Stopped". Inspecting a card makes those two checks.
- **Cost:** None.
- **Test:** `OfficePageTest`.
