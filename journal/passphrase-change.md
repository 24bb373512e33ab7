# Changing a passphrase

The only way was a backup and a restore, which refuses the messages written before it. The operator's directory had none.

**A node.** Wrapping the same keys anew would leave an old key file and the old passphrase able to read everything that the node writes later. So the same write starts the log's key rotation, which was already safe against a kill.
The key file has two copies. Both new ones are written before either is renamed, so a full disk changes nothing. Between the two renames either passphrase opens the store, and the first opening rewrites the other copy.
The cache's key stays: rotating it needs a second previous key in the file's format, and the cache holds nothing that the owner wrote.

**The operator's directory** has two things under one passphrase, `operator.json` and the node.

| Option | Result |
|---|---|
| Change one, then the other, and ask for a repeat after a kill | In between, no operator command works with either passphrase |
| Give the node a random key, stored in `operator.json` | One commit, but `run --data-dir net/node` would need that file, and released directories would change |
| Chosen: before the commit, store the old passphrase sealed under the new one | Each later command finishes the change, or discards the file if it does not open |

**A forgotten passphrase** can be replaced while the daemon runs. That grants nothing: the same token already exports all keys.

`scripts/check-passphrase-change` kills both commands before each rename and each sync, and runs them with 0, 1, 2, ... free pages.
In all 73 cases one passphrase opened everything afterwards, and the other was refused.
