# CL27: the listing of changes missed values that come from other contacts

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** After a creator's rename, `GET /v1/conversations?since=` left its team out, with the old `introduced_by`. `member_ids` went stale in the same way.
- **Cause:** Only a conversation's own revision selected it.
- **Fix:** The revisions of its introducer, its reporter and its members select it too. They are read at the listing, so no change has to find its dependents. A temporary check at each commit of the channel tests compared every conversation with its revision, and found one more omission: the gap that a contact's reset reveals. The erasure and the return of a blocked contact's name, which a team shows as `author`, now raise an event too.
- **Cost:** A group is also listed when only a member's own conversation has changed.
- **Test:** `GroupTest.renamedCreatorIsShownInItsTeamAtOnce`
