# CN18: alarms and invitations ignored `Idempotency-Key` (fixed)

- **Found by:** The tester of the connectors.
- **Symptom:** A repeat with the same header raised a second alarm.
- **Cause:** The header was applied to one named route.
- **Fix:** It applies to each POST that takes `idempotency_key`, also in a batch. The app's alarm request passes its key on too.
- **Cost:** None.
- **Test:** `HttpApiTest.idempotencyHeaderCoversAlarmsAndInvitations`.
