# SE26: two new contacts that have both just moved lose their first messages

**Found by.** an independent test of weeks of use across zones, by a model.

**Symptom.** After an introduction or in a new team, they connected after 3 days, when the first messages had expired.

**Cause.** A move starts a search at once only on the channels that exist. On a later channel, the first search waited for half of the reply timeout.

**Fix.** A node also searches at once if the introducer may have named a zone that it has left, or if its own roster entry names one.

**Cost.** Up to 12 small envelopes for each such contact, as for a move that follows the channel's start.

**Test.** `GroupZoneTest.newContactsThatHaveBothMovedSearchAtOnce`; `introduction_after_two_moves_loses_first_messages.py`.
