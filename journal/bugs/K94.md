# K94: offers were removed from the P4 check

**Found by:** a review of the checks' history, by a model.

**Symptom:** The simulator passed P4, although two offers of one phone shared their entries.

**Cause:** The commit that removed the salt ([K52](K52.md)) also removed offers from `AnnouncementChecker`, and the promise was narrowed to match.

**Fix:** The checker compares offers again, padding included, and P4 covers them.

**Cost:** None.

**Test:** Every simulator run; `compared_offer_pairs` counts the comparisons.
