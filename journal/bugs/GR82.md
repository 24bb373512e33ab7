# GR82: after a resend, a new phone's restore reports the previous phone's message as lost

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** A team message that Bob's first phone had was `lost` after his second phone's restore.

**Cause.** The resend copied the acknowledgment, and its own time selected the device.

**Fix.** A group message's time of writing selects it, and a resend keeps the later devices of [GR61](GR61.md).

**Cost.** None.

**Test.** `GroupLossTest.resendKeepsWhichDeviceHasAcknowledged`, `resend_reports_previous_phone_message_lost.py`.
