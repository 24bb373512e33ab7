# TS4: a node with lost records did not start on a full disk

**Found by.** The tester of the fixes of the store.

**Symptom.** `run` and `inbox` exited with 1.

**Cause.** The opening commits its response to a possible rollback, and failed with that commit. With bad sectors, the second attempt met [TS3](TS3.md).

**Fix.** After two failed attempts the node loads without the response, on a store that rejects commits. So it can be read, and nothing can end the report of the rollback. A rejected commit reloads the node, which tries the response again.

**Cost.** In that state the node sends and receives nothing, alarms included, and each reload runs three recoveries. The first change after space is freed fails once, unless a periodic task precedes it.

**Test.** `StoredRecordTest.nodeWithLostRecordsIsReadableOnAFullDiskAndRespondsOnceItHasSpace`.
