# CT1, CT4, CT8: the commands' own index of contacts lacked former names and merged IDs

**Found by.** The tester of the clients.

**Symptom.** `send --to-file` gave an exported row's text to a contact that had once had its name (CT1). It refused a row whose contact had since merged with an older one (CT4), and `group create` refused a former name (CT8).

**Cause.** The node resolves former names and merged IDs, and `ContactIndex` compared only the present ones. So the check and the send could mean different people.

**Fix.** `GET /v1/contacts` takes `name` or `contact_id`, and the index asks the node whenever its own lookup misses. An exported ID is read only from the column `contact_id`, since a message's ID in `inbox --csv` has the same form.

**Cost.** One request for each row that has no present name or ID.

**Test.** `RepeatedRowTest.rowsAndGroupsFollowAContactThatHasReconnectedUnderAnotherName`.
