# OP31: a relay that was provisioned away from the office falls silent

See [SE1](SE1.md).
