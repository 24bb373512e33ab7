# TO8: an office with a full store hung in a sync or a removal

**Found by.** The tester of offices.

**Symptom.** The event loop spun, and answered nothing.

**Cause.** A group marked a worker before its Remove was refused, and the worker marked the group again, which overrode the retry time.

**Fix.** Within one pass, the reconciler does not repeat a refused contact or group until the store has changed. That ends every such cycle, and not only this one. Former teammates are introduced only while an eighth of the store is free, which stays for departures and replacements.

**Cost.** One map entry for each refusal in a pass. A regrouping of teams that are not yet acknowledged still costs two facts for each pair.

**Test.** `FullOfficeTest`, which timed out.
