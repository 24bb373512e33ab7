# ST7: after an upgrade from 0.2.0, a team message is `delivered` without a member

See [ST3](ST3.md).
