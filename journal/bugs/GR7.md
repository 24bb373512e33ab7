# GR7: a team message is shown twice on two channels

See [GR6](GR6.md).
