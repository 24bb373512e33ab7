# GR8: a list message that exceeds the largest envelope stops all encounters

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** After its owner's restore, a list message of 230 bytes with a TTL answered 500, stayed stored, and made every later encounter fail.

**Cause.** With the signature, the TTL, the stream and the repeat flag, the packet had up to 314 bytes, and an envelope holds 311. The bound in `Packet` left signed packets out. It was also 3 bytes too low for unsigned ones, so that such a packet fitted no slot of a slow link, and blocked the direct delivery of all later messages.

**Fix.** A list message whose signed packet does not fit gets no shared envelope, so each member gets an unsigned copy, which always fits. The bound, and with it the slot, now counts every option. A shorter text limit would have broken the promise of 230 bytes, and a larger class is unknown to 0.3.0. A stuck node seals the message at its next start.

**Cost.** Such a message, within a few bytes of the limit, costs one envelope for each member.

**Test.** `PacketSizeTest`; `oversized_list_resend_stops_all_encounters.py`.
