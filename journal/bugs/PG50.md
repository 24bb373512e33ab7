# PG50: a damaged relay's reports are unreadable

- **Found by:** a test of the pages of 0.4.0, by a model.
- **Symptom:** After damage to its log, a relay stayed `ok` for days, although the operator's node visited it ten times.
- **Cause:** Damage makes the relay reset its channel, and its later reports are unreadable without that reset. A visitor takes four envelopes, and `RelayReports`
  gave the first place to one handshake. After damage the relay had 8 to 13: message 1, the reset, its overflow copies, their earlier repeats, and searches
  for other zones. The reset then competed at a weight of 0.15 with old reports, whose weights only a visitor with that zone's key lowers.
- **Tried:** Giving the first three places to the latest day's handshakes. That fixed a visit right after the damage, but of 36 cases 11 still failed, instead of 20:
  after 30 hours, searches and repeats filled those places. The channel must keep only the latest envelope of each handshake on a blind relay, and never search.
