# TR9: a date that is too late erases a carrier's cache

**Found by.** the tester of the carrying layer, a model

**Symptom.** A date 5 days ahead for one second erased all 9,002 cache copies of a carrier that had free space.

**Cause.** The sweep that drops worthless copies from a large cache valued them at the wall clock, at which all had expired.

**Fix.** The sweep values them at the confirmed time. An eviction for space still uses the wall clock.

**Cost.** After a power-off, a large cache keeps worthless copies for up to 73 h longer, within its budget.

**Test.** `LowValueEvictionTest.dateThatIsTooLateEvictsNothing`
