# CA11: private travel under an untrusted clock, and a restart, leave a message unsealed

See [GR14](GR14.md).
