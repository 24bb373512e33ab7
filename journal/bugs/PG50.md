# PG50: a damaged relay's warning never reaches the operator

**Symptom.** After damage to the log of a relay outside the office's zone, the operator saw `ok` for 3 days.

**Cause.** Damage counts as a restore, so the relay seals its later reports under a reset that is never answered. A visitor takes 4 envelopes, and only one control envelope went first.
The relay held 8 to 13: message 1, the reset, their repeats and overflow copies, and searches. The wrong one won, and the reports were unreadable.

**Fix.** A blind relay never searches, takes no overflow address, and holds only the latest envelope of each handshake. Every control envelope goes first.
Changing only the selection still failed 11 of 36 cases; with the overflow copy, 6 of 48 did.

**What remains.** Reports whose expiry falls in the same hours tie for the other two slots. In 3 of 48 cases, an `ok` of 15 minutes earlier and its copy from before the damage took both.
The test therefore leaves 3 hours between them. In that case the warning waits for the next daily report.

**Test.** `DamagedRelayTest`.
