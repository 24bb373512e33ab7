# TO3: a send to a list that had ended reached an unrelated, larger list

**Found by.** The tester of offices.

**Symptom.** One sync ended `Supervisors` (1 row) and created `Everyone` (40). It counted as a rename, so the old name reached everyone.

**Cause.** A rename needed most of the old group's workers, and the new group could have any number of others.

**Fix.** At least half of the new group's existing workers must come from the old one.

**Cost.** A sync that both renames a group and more than doubles it with existing workers ends its pending messages.

**Test.** `OfficeRenameTest.endedListIsNotRenamedToAMuchLargerOne`.
