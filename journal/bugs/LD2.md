# LD2: a new invitation to the same phone repeats a message

See [GR6](GR6.md).
