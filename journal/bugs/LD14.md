# LD14: a deletion on a full disk keeps the text

See [ST16](ST16.md).
