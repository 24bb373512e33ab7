# K89: the simulator stops expecting every pending introduction after any restore, block or outage

**Found by.** a review of the simulator's checks, by a model.

**Symptom.** The exemption hid that an expired introduction was never repeated.

**Cause.** See [GR22](GR22.md).

**Fix.** An outage exempts nothing. A restore exempts only the restored phone's channels, and the introducer's also the pending introductions that its backup lacks. A block exempts only the introductions of a phone that it parts from the introducer.

**Cost.** None.

**Test.** The `conversation` runs.
