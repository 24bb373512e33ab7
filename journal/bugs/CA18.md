# CA18: an early round on a worker link shows the recipient of a handshake

**Found by:** an independent test of carriers, relays and privacy, by a model.

**Symptom:** An observer with another zone's code replayed a handshake to two phones. The inviter started a round on an idle link after 1 s, and the bystander after 16 s.

**Cause:** The timer of a `worker` link counted every own envelope as a change, also the answer that the replay caused.

**Fix:** That timer, and the pause at the daily limit, ignore envelopes that timers and carried deliveries seal.

**Cost:** On a `worker` link an automatic envelope waits for the next idle round, up to 64 s. At the daily limit it waits up to 30 minutes on a link that stays up.

## The owner's own message

It still started an early round, so any worker in range saw when the owner wrote.

**Cause:** The phone did not know whether its peer was the contact. Two idle contacts offered no chain, and so never recognized each other.

**Fix:** Idle channels replace the random padding of the direct summary. A contact's request then names its chain, with no further byte, record or fsync. On a `worker` link the owner's message starts an early
round only if the peer could take it: it has proved to be a contact, the summary omitted an active channel (a new invitation, or a slow link), or the phone is isolated and gives its envelopes to workers.

**Cost:** The delay of a message to a contact on an idle `worker` link, as the median and the maximum of 20, in virtual time:

| Link, in bytes/s | Before | Always wait for the idle round (rejected) | Fix |
|---|---|---|---|
| 250,000 | 0.03 s, 1.0 s | 31 s, 62 s | 0.03 s, 1.0 s |
| 22,000 | 0.24 s, 1.0 s | 31 s, 62 s | 0.24 s, 1.0 s |
| 2,700 | 1.5 s, 3.5 s | 36 s, 65 s | 1.5 s, 3.5 s |

The replay of [CA20](CA20.md) has the same delivery, airtime and written bytes with and without this fix, and 4.38 ms of CPU per encounter against 4.37.
A phone with 400 idle channels needs 0.15 to 0.25 ms more for a round's first slot ([CA40](CA40.md)).

**Open:** A packet radio has no summary, so a worker there still sees the early round. So does a contact to whom the owner did not write.

**Test:** `TimingLeakTest`: `answerToAHandshakeStartsNoEarlyRoundOnAWorkerLink`, `ownersMessageStartsNoEarlyRoundWithAStranger`, and the three `WithinSeconds` tests, which fail with the rejected option.
