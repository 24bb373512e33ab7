# GR47: a group message is `delivered` with too low a count after a full disk

**Found by.** The load of real daemons, with its record checker.

**Symptom.** After a restart, `delivered_count` was below `recipient_count`.

**Cause.** A vaccine needs no space. The final flag was stored, and the members' states were not.

**Fix.** A message ends only once its members' states are stored, which the next scan tries again.

**Cost.** It stays `sent` while the disk is full.

**Test.** `MemberStateTest.vaccinesOnAFullDiskFinishAMessageOnlyWithItsCounts`.
