# GR155: simulator violations without a known cause (open)

The rows may have different causes. None has been traced, and none has a directed test. `./driftpost simulate --trace --seeds SEED` repeats a run.

| Violation | Seeds | Seen in the trace |
|---|---|---|
| `contact`: no channel between two contacts | 7375, 2000000000443 | In 7375 both sides block and unblock each other |
| `roster`: a list's roster is empty at a member | 2000000000099 | No restore. The member's header and `Bind` are sealed, never arrive, and are not sealed again within 8 hours, while later notices to it arrive |
| `roster`: a list's owner lacks a member | 6006107 | The owner and both members restore backups at once. The member accepts the list again, and the owner lists nobody |
| `roster`: a team's creator lacks a member that it has added again | 8003167 | The member had left. It restores a backup from after its leave, and the creator adds it at that moment |
