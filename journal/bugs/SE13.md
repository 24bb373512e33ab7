# SE13: a message to a group starts no search

**Found by.** an independent test of weeks of use across zones, by a model.

**Symptom.** Two team members with outdated roster zones connected after 3.5 days, when the first message had expired.

**Cause.** The search's short interval required a listed message on the contact's channel. A member's copy is unlisted, and a list's shared envelope has no entry there at all.

**Fix.** A pending message of a team or list counts for each member that has not answered it, while a handshake or a move is unanswered. Otherwise the member's own updates reach this node, and each writer would search for every absent member.

**Cost.** The searches that a direct message would also cause.

**Test.** `GroupZoneTest.pendingGroupMessageStartsASearch`; `team_message_starts_no_search.py`.
