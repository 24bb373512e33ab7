# ST12: the upgrade of a full relay drops an eighth of what it holds

**Found by.** an independent test of the store, by a model

**Symptom.** Of 2,339 envelopes on a full relay of 0.2.0, 2,037 arrived.

**Cause.** The migration stored them as ordinary blocks, whose padding and indexes exceeded the budget.

**Fix.** The items are stored without padding, in less space than before, and become blocks only when they are read. Exceeding the budget was rejected: the cap leaves 8%, and the blocks needed 15%. That alone gave 1,433, because the visitor's padded upload displaced the blocks before they were streamed. A full log now appends an upload when the stream has ended.

**Cost.** A kill of a full relay during a stream loses that visit's upload.

**Test.** BlockLogTest.upgradeOfAFullRelayKeepsEachWrappedEnvelope (deleted in 8dfdba3a)
