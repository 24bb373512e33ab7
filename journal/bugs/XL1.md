# XL1: two workers' forwarded alarms had one ID (fixed)

**Found by.** The tester of the fixes of [XA3](XA3.md), [XA6](XA6.md) and [XC2](XC2.md), on real daemons.

**Symptom.** With the same text, position, second and new supervisor, one acknowledgment silenced both, and told both authors so.

**Cause.** The ID that the fix of XA3 derives for a forwarded alarm left out the author.

**Fix.** It also hashes the author's public key, which a restore keeps.

**Test.** `AlarmRecipientTest.equalAlarmsOfTwoAuthorsAreForwardedUnderDifferentIds`.
