# FD78: teammates' invitation never delivers

See [GR9](GR9.md).
