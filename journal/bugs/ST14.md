# ST14: a resent message of 0.1.0 is shown twice

See [GR6](GR6.md).
