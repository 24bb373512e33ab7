# GR61: a new device's loss of a group message is not reported

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** After a member's restore, `refused_count` stayed 0 for a group message that its phone had acknowledged after a replacement, or before a merge.

**Cause.** The time of writing selected the device that a message was for, and one message to a group has many devices.

**Fix.** The message stores each device that acknowledged it outside its contact's period.

**Cost.** 8 bytes for each, and at most 255 in a message.

**Test.** `GroupLossTest`; the two `group_loss_after_*.py` scripts.
