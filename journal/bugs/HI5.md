# HI5: a refused command left staged changes

**Found by.** The tester of recorded histories. The tester of sizes saw the same for an `Error`.

**Symptom.** `PUT /v1/staff` answered 409, and then listed 173 of its 250 rows, with cards that a kill made void.

**Cause.** Nothing committed or discarded the changes that preceded an exception, so the next commit stored them.

**Fix.** Each command runs in `ChannelStore.callAtomically`. If it throws after a change, the store is aborted, and the node reloads from disk; the state in memory cannot be rolled back otherwise.
`EventLoop.call` does the same for an `Error`. A refusal that has only evicted envelopes or finished messages needs no reload. A long request commits in parts, which no abort undoes, so the rows' space is checked first.

**Cost.** One reload for such a refusal, which ends the open encounters. In a batch it fails the whole batch with 507.

**Test.** `ChannelStoreTest`, `EventLoopTest`, `MessageSpaceTest.staffBeyondTheStoreIsRefusedAsAWhole`.
