# K91: the simulator excused repeats and skipped messages too broadly

- **Found by:** a review of the checks' exemptions, by a model.
- **Symptom:** Any set-back of a clock excused a repeat, any data loss a message that `receive` skipped, and one interrupted `receive` the whole inbox.
- **Cause:** The exemptions were wider than their reasons.
- **Fix:** A repeat must be dated over 15 minutes after the recipient's clock at the restore, which is the limit of [K24](K24.md). A data loss excuses only what had arrived, unless the node cannot know its time. An interrupted call excuses at most as many messages as it asked for.
- **Cost:** None.
- **Test:** `SimulatorTest`
