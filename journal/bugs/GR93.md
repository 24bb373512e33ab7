# GR93: a restored node's group messages wait up to an hour beyond their timeout

**Found by.** the fault simulator (seed 2000000001401).

**Symptom.** A list's owner restored a backup, and one member had blocked it. Its messages left after 24.7 h, against the stated 24 h.

**Cause.** Only the hourly scan of the groups noticed the timeout.

**Fix.** The next scan is due no later than the timeout.

**Cost.** One scan.

**Test.** `CatchUpTimeoutTest`.
