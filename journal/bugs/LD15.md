# LD15: an unblock after a correction of the clock does not reconnect

**Found by.** an independent test of the core under load, by a model.

**Symptom.** Both directions of a channel stopped until the corrected clock passed the wrong time.

**Cause.** A handshake or a zone update counts only if it is newer than the contact's latest status, which the wrong clock had dated.

**Fix.** A status from the future counts as sealed now. A handshake keeps its date, because that orders crossed handshakes; a direct exchange, which proves the contact's present time, lowers it. Through carriers alone, a clock that was ahead at the channel's last handshake still delays the next by that lead: a stale handshake under a clock that stays ahead is the same packet.

**Cost.** Under a clock that stays ahead, two zone updates that overtake each other within that lead can apply in the wrong order, until the next packet or search.

**Test.** `ZoneUpdateTest`, where one that is expected to fail shows the remaining delay; `unblock_ignored_after_clock_correction.py`.
