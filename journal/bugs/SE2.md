# SE2: a restored backup never reconnects to a contact that has moved

**Found by.** an independent test of two months of use, by a model.

**Symptom.** 0 of 8 messages arrived in each direction, and the contact was not told of the restore.

**Cause.** The reset went only to the zone in the backup, which the contact no longer tested. Only a move searched other zones, once, and only the nearest 12.

**Fix.** A node searches for any contact that stays silent, with its pending handshake or a request for a reply. Later searches cover the whole network in turn. This also serves invitations, unblocks and rosters with an outdated zone. A node tests resets in its last two former zones as well, which helps a restored 0.3.0.

**Cost.** 12 to 49 envelopes of the lowest weight for each search: every 3 days while a message to a silent contact is pending, and otherwise at intervals that double up to 96 days. In a network of n zones, a distant pair needs up to n / 36 searches.

**Test.** `ZoneUpdateTest`; `restore_never_reconnects_to_moved_contact.py`.
