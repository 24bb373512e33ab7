# PG38: a crash after a send left its used key in the draft

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** After the restart the field still held "Yes". A later "Yes" typed over it emptied the field, and was not stored.
- **Cause:** The message and the deletion of its draft were two commits, so [PG26](PG26.md) was incomplete.
- **Fix:** They share one commit.
- **Cost:** None.
- **Test:** `PageBridgeTest.sendDeletesItsDraftInTheSameCommit`
