# LD9: a team resend is shown twice after an eviction

See [GR6](GR6.md).
