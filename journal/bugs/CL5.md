# CL5: a waiting `receive` kept the daemon from starting

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** When the daemon stopped, `receive --wait` locked the directory and waited at a passphrase prompt for ever. A blocked pipe held the lock too.
- **Cause:** Each poll tried to open the node, every opening asked for the secret under the lock, and `receive` printed under it.
- **Fix:** Later polls ask only a daemon. `HostedNode.tryOpen` asks for the secret while the directory is unlocked, for every command. `receive` unlocks before it prints.
- **Cost:** Without a daemon, `receive` opens the store again for each 500 messages.
- **Test:** `DaemonFailureTest`
