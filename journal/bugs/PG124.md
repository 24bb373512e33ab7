# PG124: the first member of a team was told that all others had left (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** It said so for days, until a teammate used a card.
- **Cause:** An empty roster had one explanation.
- **Fix:** An office's team without other members says that they have not joined yet.
- **Cost:** None.
- **Test:** `OfficePageTest.firstMemberOfATeamIsToldThatNobodyElseHasJoined`.
