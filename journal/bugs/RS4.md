# RS4: an acknowledged alarm that was dated ahead stopped later ones (fixed)

**Found by.** The tester of the fixes of [TV1](TV1.md), from the code.

**Symptom.** After a correction of the clock, an alarm with the same text and position was not forwarded to a new supervisor.

**Cause.** The forwarder took any alarm with a later time of writing for a later request.

**Fix.** One that was stored first and has a later time counts as an earlier request.

**Cost.** A forwarded copy has an old time too, so it can follow a further change although a request between the original and the copy was acknowledged.

**Test.** `AlarmRecipientTest.acknowledgedAlarmThatIsDatedAheadDoesNotStopALaterOne`.
