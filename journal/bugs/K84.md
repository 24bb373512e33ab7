# K84: a restored author's group messages got a day's extension too often

- **Found by:** a review of the checks' exemptions, by a model.
- **Symptom:** The extension applied whenever any member could not answer.
- **Cause:** It ignored that the creator's answer alone ends the wait.
- **Fix:** It applies only to an author that is the creator, or has no channel to it. That remainder is the limit of [K39](K39.md), and is counted: 2 times in 1,000 `conversation` runs.
- **Cost:** None.
- **Test:** `SimulatorTest`
