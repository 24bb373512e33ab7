# SE15: a list's repeated invitation hides a gap

**Found by.** an independent test of weeks of use across zones, by a model.

**Symptom.** A worker that was added while its phone was off missed 3 messages, and saw no gap.

**Cause.** Each notice stated the list's last number at its encoding, and a new member hides everything up to that number.

**Fix.** The owner stores the number at each member's addition, and states that. It starts over when the member restores a backup or changes its device, and when the owner's restore starts a new stream.

**Cost.** 4 bytes for each present member in the group's record.

**Test.** `ListAbsenceTest`; `repeated_list_invitation_hides_gap.py`.
