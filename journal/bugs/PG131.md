# PG131: the staff figures misled (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** "Nine in ten within 1 h" beside 1 of 3 confirmed; 4 to check among 3 workers; 29 of 50 as 57%.
- **Cause:** The delays are those of confirmed messages, which the text omitted. Three lists were summed. 100 times 0.58 is below 58 in floating point.
- **Fix:** The text says so, and omits the 90th percentile below 10 receipts. A worker counts once. The page and `staff status` divide integers.
- **Cost:** None.
- **Test:** `OfficePageTest.staffScreenFollowsChangesAndRoundsNoTrueShareDown`, `workerWithTwoProblemsCountsOnceAndHasANextStep`.
