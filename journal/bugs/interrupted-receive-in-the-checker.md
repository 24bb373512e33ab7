# The simulator took a consumed message's erasure for a loss (fixed in the checker)

**Found by.** The simulator's seed 5000000000192, after a change to routing had moved its history.

**Symptom.** "Was delivered, but is gone from the inbox", on a phone of 32 kB.

**Cause.** A kill interrupted `receive` after its commit. By [P3](../../docs/promises.md) the message then counts as handed out, and it was in the inbox after the restart.
The full inbox later erased it, as it may any message that was handed out. The final liveness check allowed for an interrupted call; the check after each restart did not.

**Fix.** Both checks now draw on one count, the most messages that the interrupted calls can have consumed, so the total that they accept is unchanged.
The check after a restart also requires that the message was listed after that crash, and treats it as handed out from then on.

**Not done.** Naming the consumed messages exactly: no interface shows whether a listed message was handed out, and calling `receive` to find out would empty the inboxes that the run means to fill.

**What the review found.** A message that was listed after such a crash, was not consumed, and is later lost by a real bug, is now accepted while that count lasts. A loss in the crash itself is still reported.
