# CA2: private travel moves pending messages beyond the tested addresses

See [LD1](LD1.md).
