# HI9: a message from a date far ahead stalls after the correction

**Found by.** the tester of deployments' records, a model

**Symptom.** An alarm that was written under a date 3 days ahead showed `sent` after the correction, did not arrive, and could be neither cancelled nor resent.

**Cause.** The attempt kept its times, and a recipient ignores an attempt from over 2 days ahead.

**Fix.** `AttemptDates` gives a pending attempt from over 45 h ahead the present time and its whole TTL, under the same ID. A team's message also takes a new position. My first attempt gave them consecutive earlier seconds, and the simulator showed them before messages that preceded them.
The attempt stores the withdrawn date. If the clock jumps to it again, the correction was the mistake, and the attempt gets that date back.

**Cost.** One rewrite of the message's record, which grows by 6 bytes; a scan of the pending messages every 3 h. On a full disk the new date waits for space.

**Test.** `WithdrawnDateTest`. The simulator no longer exempts such a message. Its checker now accepts an expiry between one TTL after the correction and the first one, where it demanded the first.

| Option | Why not |
|---|---|
| Only allow a resend | An alarm would wait for a person to notice |
| State the present time in each packet, and store nothing | The message would be repeated until the wrong date, beyond the 33 days for which its recipient remembers it |
| Date it back for good | A phone that was off for 10 days trusts a date that is mistyped 8 days too early. The right date then ended every pending message |
