# CL56: commands that wait for their user keep the daemon from starting

- **Found by:** an independent test of variants of earlier bugs, by a model.
- **Symptom:** The daemon exited at its start beside `network update` at its prompt, or beside `send --to-file` or `message recipients` with a blocked pipe.
- **Cause:** [CL5](CL5.md) left it to each command to unlock the node before it prints.
- **Fix:** Every command that opens a node writes its output through a queue on another thread, and waits for the reader after it has closed the node. An update unlocks the node before it asks. Unlocking before each line was rejected, since a batch would reopen the store for every 50 items; so was printing at the end, since an interrupted batch would not show what it had sent.
- **Cost:** Unread output is held in memory, and a batch runs to its end while its reader waits. A confirmed update without a daemon opens the store twice. The operator's directory stays locked against other operator commands during the prompt.
- **Test:** `BlockedCommandTest`
