# CL45: an installation costs the node's other dialers 10 s

See [CA31](CA31.md).
