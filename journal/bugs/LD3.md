# LD3: a repeat, a wrong order and a false gap after an unblock

See [GR6](GR6.md) and [GR12](GR12.md).
