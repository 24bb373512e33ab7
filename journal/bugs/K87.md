# K87: a restore cleared more expectations than its backup had lost

- **Found by:** a review of the checks' exemptions, by a model.
- **Symptom:** A sender's restore excused every cancellation and most forbidden readers, and a reader's restore every second showing of a resend.
- **Cause:** The model did not record what a backup knew. It also kept the ID of a lost resend, so the delivery of that message went unchecked.
- **Fix:** A backup records each own message's ID, cancellation and forbidden readers, and the messages that it has shown. Only what came later is excused, and counted. No fault was hidden in 1,200 runs.
- **Cost:** None.
- **Test:** `SimulatorTest`
