# SE8: a list's member skips the messages after an expired run

See [LD1](LD1.md).
