# PG129: a departure shows as a replaced phone in a workers' own team (open)

**Found by.** The tester of the page.

**Symptom.** A supervisor made a team of workers from different teams of the sheet, and the office removed one. Those who knew the worker only from that team saw "phone replaced". The worker stayed a member, and messages stayed at "2 of 3".

**Cause.** Not traced. An office tells only the workers that it has connected, so these members probably have only the team's facts, which do not state a departure.

**Open.** No fix was tried, and no test shows it.
