# CO8: a workers' own team keeps a found phone held after its creator's replacement (open)

**Found by.** The tester of the core, in random histories within one process. It was not shown on real nodes.

**Symptom.** After the phone of the team's creator was replaced, a colleague's found phone stayed at `replacement_reported`.

**Cause.** Not diagnosed.

**Open.** `contact decline NAME` ends the hold. No test shows it.
