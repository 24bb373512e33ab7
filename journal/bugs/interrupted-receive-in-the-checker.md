# The simulator took a consumed message's erasure for a loss (fixed in the checker)

**Found by.** The simulator's seed 5000000000192, after a change to routing had moved its history.

**Symptom.** "Was delivered, but is gone from the inbox", on a phone of 32 kB.

**Cause.** A kill interrupted `receive` after its commit. By [P3](../../docs/promises.md) the message then counts as handed out, and it was in the inbox after the restart.
The full inbox later erased it, as it may any message that was handed out. The final liveness check allowed for an interrupted call; the check after each restart did not.

**Fix.** At each restart that lists such a message, the checker calls `receive` on an image of the disk, which leaves the real inbox as full as it was. Only a message that the image does not return may be gone after a later restart.
Both checks also draw on one count, the most messages that the interrupted calls can have consumed.

**The first fix was too loose.** It accepted the loss of any message that was listed after such a crash, consumed or not, while that count lasted.

**What remains.** An image also withholds its messages while its clock is untrusted, and then only the count limits what is accepted.
