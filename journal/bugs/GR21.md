# GR21: gaps disappear beyond 48 runs

**Found by.** An independent test of contacts and groups, by a model.

**Symptom.** With 60 missing runs, the oldest 12 left no trace.

**Cause.** The channel record kept 48 ranges.

**Fix.** It keeps 1,000, stored as differences, and 48 of those that are no longer shown. A limit must remain, because a contact controls the count.

**Cost.** About 2 bytes for each gap, in a record that each packet rewrites.

**Test.** `MessageIdentityTest.everyMissingRunIsAGap`; `gaps_vanish_beyond_48_runs.py`, `gaps_forgotten_after_48_runs.py`.
