# FD75: a group lists one phone twice

See [FD76](FD76.md).
