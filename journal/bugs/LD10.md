# LD10: only the newest 48 gaps are shown

See [GR21](GR21.md).
