# GR51: a team's message expires before the search for a member that has moved

**Found by.** the fault simulator (seeds 2000000003812 and 2000000003971).

**Symptom.** Two members had left the zones of their roster entries before they connected. Their first search came after 3 days, which is the longest TTL.

**Cause.** Only a private message shortened the search's interval, and not a member's copy of a team's message.

**Fix.** Such a copy shortens the first interval, whose search covers the 12 nearest zones. Later ones still double: otherwise each writer of a team would search for each absent member every 3 days.

**Cost.** Up to 12 small envelopes, once, from a writer to a member that has not answered its handshake within 6 h or 0.75 round trips. Not measured in a replay.

**Test.** `MovedMemberTest`.
