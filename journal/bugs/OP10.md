# OP10: a new row within 3 km makes stored blocks unreadable

The same bug as [CA6](CA6.md).
