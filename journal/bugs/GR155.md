# GR155: simulator violations without a known cause (open)

The rows may have different causes. None has been traced, and none has a directed test. `./driftpost simulate --trace --seeds SEED` repeats a run.

| Violation | Seeds | Seen in the trace |
|---|---|---|
| `contact`: no channel between two contacts | 7375, 2000000000443 | In 7375 both sides block and unblock each other |
| `roster`: a list's roster is empty at a member | 6000196, 6006107, 6006616, 2000000000099 | Two of the members are replacement phones |
| `reconciliation`: a full pass changes a node after a step | 6000286, 6004314, 6006324, 6007863, 6009098, 2000000010173 | An incremental pass and a full one disagree, so some change probably marks too little |
