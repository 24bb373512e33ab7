# XO1: a full disk at midnight stopped every encounter

**Found by.** The tester of offices.

**Symptom.** A node with 400 or more contacts whose disk was full at midnight failed every encounter, and received no alarm, although its incoming reserve was unused. Above 1,024 contacts it reloaded in a loop.

**Cause.** The daily erasure saved every channel without a check of the disk. That commit was too large for any reserve, so it failed. The reload forgot that the day's tasks had run, and repeated them.

**Fix.** The erasure stops at the first channel for which the disk has no space, and its commits are split as in [XO2](XO2.md). A postponed erasure is no remaining work, so the loop sleeps; each run of the due tasks tries again. Its epoch is not stored, so a restart resumes it too.
The daily removals of unused contacts and devices, which also made one commit of any size, now commit in parts. They have no test of their own on a full disk.

| Option | Verdict |
|---|---|
| Save all channels in small commits | Each may use the incoming reserve, so an office would use it up before an alarm comes |
| Wait whenever the disk is full | A phone would keep old keys that it could erase with the space of its deleted reserve file |
| Wait unless the remaining channels and one segment's copy fit | Chosen |

**Cost.** A node with many contacts keeps its old keys, and the bodies that the retention has removed, until its disk has space. Before, it kept them too, and did nothing else.

**A wrong guess.** The test first expected the old keys to remain in every case. With a reserve file, a compaction freed enough for the whole erasure.

**Tests.** `FullDiskOfficeTest.alarmArrivesAfterMidnightAndErasureResumesWithFreeSpace`, and `nodeWithFewContactsErasesItsKeysOnAFullDisk` for the second option.
