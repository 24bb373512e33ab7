# GR16: a report about the old phone blocks this node's invitation for the new one

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** After `contact replace`, another contact's report held the contact, so the new phone's handshake was deferred, and only declining a true report ended that.

**Cause.** The report matched the replaced key, and closed the whole channel.

**Fix.** A report holds only a channel whose current key it names ([GR4](GR4.md)). The first scan frees a contact that 0.3.0 held in this way.

**Cost.** None.

**Test.** `ReplacementReportTest`; `report_blocks_new_phone_invitation.py`.
