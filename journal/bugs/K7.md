# K7: a restore drops a list message's shared envelope

See [GR14](GR14.md).
