# PG42: a long list showed only 64 members

- **Found by:** an independent test of the pages, by a model.
- **Symptom:** A message to a list of 398 showed 64 names that lacked it, and "and 334 more". The list's details also stopped at 64.
- **Cause:** Both cut the list to keep the page small.
- **Fix:** Both use the virtual list with a search, which keeps its query and position while receipts arrive.
- **Cost:** Beyond four members, the list scrolls inside its dialog or screen.
- **Test:** `GroupTest.everyMemberOfALongListCanBeFoundWithItsState`
