# K5: a removed author's pending messages stop without a final state

**Found by.** the fault test with real daemons.

**Symptom.** They stayed `sent` until they expired, and appeared in the team if the author was added again.

**Cause.** Nothing ended them, and members held their copies.

**Fix.** They end as `refused` when the author learns of its removal. A member refuses a held copy that is older than its author's new entry. A resend delivers them. A late receipt still counts. The first version waited for the end of a restored author's catch-up, which nobody answers after a removal, as the fault test with real daemons showed.

**Cost.** A queued message no longer leaves by itself when its author is added again.

**Test.** `MemberStateTest`, `GroupMessageTest`.
