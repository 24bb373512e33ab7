# TO5: a phone's upgrade made a transferred colleague `departed`

**Found by.** The tester of offices.

**Symptom.** An alarm to that colleague was refused until the second office was heard.

**Cause.** 0.5.0 ignored a departure from any office but the contact's own. The upgrade applied it at once, and only then asked the other office.

**Fix.** A departure that an office with 0.5.0 has issued, whose Remove has no time, is waived while the contact's own office is asked. It takes effect if that stays silent for a week.

**Cost.** For such a departure, the leak of CO2 lasts up to a week; in 0.5.0 it had no end.

**Test.** The tester's script. There is no unit test, because this release cannot issue such a Remove.
