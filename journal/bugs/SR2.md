# SR2, SR4, SR5 and KB11: a full disk refused an alarm despite its reserve

**Found by.** The tester of the store. KB11 was a known issue.

| ID | Symptom: 409 `store_full` | Cause |
|---|---|---|
| SR2 | With over 43 MB of records | An alarm also had to restore the log's own reserve, of up to 12.6 MB |
| SR4 | After a `cp -al` snapshot | The file had a second link, so deleting it freed nothing |
| SR5 | On ext4, after root had filled it | The freed blocks went to root's share |
| KB11 | At the recipient the alarm waited until it expired | Only senders had a reserve, and only a request released it |

**Fix.** `RecordStore.callForAlarm` exempts an alarm, its envelope and its acknowledgment from the check of the disk, at both ends. Their commit is written [into the reserve's own blocks](../alarm-reserve.md).
The files follow the size of the segments, and are replaced when linked.

**Cost.** 2 MB of disk on each node with a contact, written once with 2 fsyncs. On a full disk, one copy of the last segment and 3 fsyncs. The receipt of an alarm still waits for space; its acknowledgment does not.

**Test.** `FullDiskAlarmTest`, `AlarmReserveTest`, `AlarmLimitsTest`.
