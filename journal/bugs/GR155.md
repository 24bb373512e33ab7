# GR155: simulator violations without a known cause (open)

The rows may have different causes. None has been traced, and none has a directed test. `./driftpost simulate --trace --seeds SEED` repeats a run.

| Violation | Seeds | Seen in the trace |
|---|---|---|
| `contact`: no channel between two contacts | 7375, 2000000000443 | In 7375 both sides block and unblock each other |
| `roster`: a list's roster is empty at a member | 6006107, 2000000000099 | |
