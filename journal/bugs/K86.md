# K86: a member that lists neither an addition nor its removal counts as not knowing the removal

- **Found by:** a review of the checks' exemptions, by a model.
- **Symptom:** Its messages may reach the removed worker, and a change without a witness may have either result.
- **Cause:** Such a member can get the addition first, and then rightly writes to that worker.
- **Fix:** None is needed, and both cases are counted. The witness rule of [K20](K20.md) stops the model from inventing witnesses.
- **Cost:** None.
- **Test:** `RosterWitnessTest`
