# GR154: after a restore, a new team message sorts before those of the lost disk

**Found by.** The [audit of the tests](../test-audit.md), by a model.

**Symptom.** A member's clock is 30 s ahead. Another answers its message, restores a backup from before it, and writes again 5 s later. The new message sorts before the answer. None is lost or repeated.

**Cause.** A team message's position follows every message that its writer has. The lost disk's positions included the other clock's lead, and the backup lacks it. So the fault lasts as long as that lead.

**Fix.** Open. Release 0.4.0 dated a restored member's messages ahead, which caused [PG43](PG43.md).

**Test.** `RestoreRepeatTest.teamMessageFollowsThoseOfTheLostDiskAfterARestoreWithinAnotherClocksLead`, expected to fail.
