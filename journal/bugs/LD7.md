# LD7: a member that left a team gets its messages again without accepting

See [GR10](GR10.md).
