# GR59: a backup with only an invitation does not recover in three cases

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** The restored inviter's contact stayed `invited`: after an earlier pair handshake, after a delayed packet of the lost disk, and with messages of a short TTL.

**Cause.** A new session dropped the chain of [K14](K14.md). Any packet ended the silence. The key was stated only while a message was pending.

**Fix.** The chain outlives a new session with, and a block of, the same device. The key is also stated for a message that is a day old and later than the contact's last status, and from the first to the third day of a silence.

**Cost.** Up to 2 more small envelopes for each silence. A block keeps the chain's key, which protects only this node's static key and zone.

**Test.** `HolderKeyTest`; the three `holder_key_*.py` scripts.
