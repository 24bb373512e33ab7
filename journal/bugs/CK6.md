# CK6: a one-time code from a late date stays valid until that date

**Found by.** the audit of the wall clock, by a model

**Symptom.** A code that should last an hour enrolled a phone at any time in the next year, if its issuer's date had been a year ahead.

**Cause.** The issuer tested only whether the expiry had passed.

**Fix.** It also treats a code as expired whose expiry is over two lifetimes ahead.

**Cost.** None.

**Test.** `OneTimeCodeTest.codeFromALateDateEndsWithTheCorrection`
