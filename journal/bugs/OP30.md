# OP30: a relay that is installed under a date that is too late stays silent

See [OP29](OP29.md).
