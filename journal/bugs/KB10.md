# KB10: an alarm behind over 8 undelivered envelopes was not urgent (fixed, except on lists)

**Found by.** A review of the documented limits, by a model.

**Symptom.** The alarm was flooded, but its address lay beyond what the recipient tests. It rang only after an earlier envelope or a count marker had arrived at ordinary speed.

**Fix.** `MarkerSender` seals an urgent marker when an unanswered urgent envelope lies beyond what the urgent markers lead to. It is derived from the stored transmissions, so a restart repeats it. Release 0.5.0 reads it.

**Rejected.** An address chain for alarms: 0.5.0 would not listen on it, and each contact would cost more addresses in every announcement.

**Cost.** One more flooded envelope for an urgent message that follows 8 others to that device on that day, even if those have arrived. A marker for `n` covers `4n + 8` indexes, so few are needed. It can take two of the day's 16 markers early.

**Open.** A list's shared envelopes have no transmissions, and still use ordinary markers.

**Tests.** `AlarmTest.alarmBehindManyUndeliveredEnvelopesNeedsOnlyUrgentOnes`; `alarmToABusyListNeedsOnlyUrgentEnvelopes` is expected to fail.
