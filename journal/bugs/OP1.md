# OP1: relays fall silent after the office's zone splits

See [SE1](SE1.md).
