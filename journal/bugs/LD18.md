# LD18: a report about a blocked contact is dropped

See [GR4](GR4.md).
