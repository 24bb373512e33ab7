# TS1: others' alarms used up the reserve for the owner's own

**Found by.** The tester of the fixes of the store.

**Symptom.** On a full disk, two received alarms, each followed by a restart, left no space for the node's first own alarm.

**Cause.** Sending and receiving had the same access to the reserve, which prefers `alarm-reserve`. A restart frees the rest of a file in use.

**Fix.** `callForAlarm` takes the access. Receiving and acknowledging use only `incoming-alarm-reserve`.

**Cost.** A node that restarts after it has used that file, on a disk that another program refills, receives no further alarm. It formerly had a second file for that.

**Test.** `FullDiskAlarmTest.alarmAndItsAcknowledgmentArrive`.
