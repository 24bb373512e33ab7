# Holds

The bridge must pass a message that the far end rejects, and still not lose it. In 0.5.0 the unread mark kept it, and a file named it: another reader cleared the mark ([CN1](bugs/CN1.md)), and a backup lacked the file ([CN6](bugs/CN6.md)).

| Option | Why not |
|---|---|
| The cursor stays before the oldest rejected message | A full inbox could erase nothing later. One bad text would stop a large office after a day and a half |
| A flag on the message | Two bridges would share it, as they did the unread mark |
| A list in the cursor's record | Each change rewrites it, so it needs a limit, at which all forwarding stops. A RapidPro at its contact limit rejects thousands |
| A copy in the state directory | Plaintext outside the store, and outside the backup |
| **A record for each name and message** | Chosen. It costs a record with the name, and two commits |

The inbox and the outbox share their sequence numbers, so the same record keeps a sent message until the bridge has read its outcome ([CN10](bugs/CN10.md)). That hold lapses 72 h after the expiry: a lost state directory would otherwise keep the outbox full for the retention.

The options were compared by reasoning; only the chosen one was built.
