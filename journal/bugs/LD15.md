# LD15: an unblock after a correction of the clock does not reconnect

**Found by.** an independent test of the core under load, by a model.

**Symptom.** Both directions of a channel stopped until the corrected clock passed the wrong time.

**Cause.** A handshake or a zone update counts only if it is newer than the contact's latest status, which the wrong clock had dated.

**Fix.** A status from the future counts as sealed now. A handshake keeps its date, because that orders crossed handshakes; a direct exchange, which proves the contact's present time, lowers it. Through carriers alone, a clock that was ahead at the channel's last handshake still delays the next by that lead: a stale handshake under a clock that stays ahead is the same packet.

I also tried the sender's side: it dated a handshake after its own latest packet. That passes the open test, but `ClockFaultTest` then failed for a clock that had been a year ahead.
A handshake's expiry follows its date, and carriers decline one that is a day ahead. Limited to a day, it would still need a stored time, and would carry the wrong date into each later handshake.
A contact trusts that date to exclude a handshake that its lost disk has answered. So I withdrew it.

**Outcome in 0.5.0.** Each handshake and reset states how many sessions its sender has ended with that device, in one byte. While the device's latest status is dated over 15 minutes in the future,
a message 1 with a higher count is new, whatever its date. The count does not replace the date: a pair handshake that its sender gave up for an earlier invitation's session has the higher count too.

**Cost.** Under a clock that stays ahead, two zone updates that overtake each other within that lead can apply in the wrong order, until the next packet or search.

**Test.** `ZoneUpdateTest`; `unblock_ignored_after_clock_correction.py`.
