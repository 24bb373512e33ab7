# GR40: a group message waits for a member that has gone

**Found by.** The load of real daemons, with its record checker.

**Symptom.** It stayed `sent`, and then `unconfirmed`, although all remaining members had it.

**Cause.** A removed member stayed a recipient if a copy had left for it.

**Fix.** That member is `unconfirmed`, and leaves the counts. Its late receipt still counts. A message without any remaining recipient is `unconfirmed`.

**Cost.** A member that is added again gets no further copy by itself, only by a resend, as in [K4](K4.md).

**Test.** `MemberStateTest`. `GroupMessageTest` had required `sent` for such a member.
