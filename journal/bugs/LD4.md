# LD4: deleting a resent message leaves its text on disk

See [GR5](GR5.md).
