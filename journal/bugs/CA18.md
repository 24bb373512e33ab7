# CA18: an early round on a worker link shows the recipient of a handshake

**Found by:** an independent test of carriers, relays and privacy, by a model.

**Symptom:** An observer with another zone's code replayed a handshake to two phones. The inviter started a round on an idle link after 1 s, and the bystander after 16 s.

**Cause:** The timer of a `worker` link counted every own envelope as a change, also the answer that the replay caused.

**Fix:** That timer, and the pause at the daily limit, ignore envelopes that timers and carried deliveries seal.

**Open:** the owner's own message still starts an early round, so a worker in range sees when the owner writes. The peer may be the contact, and two phones without a fix
would otherwise wait up to 64 s for each message.

**Cost:** On a `worker` link an automatic envelope waits for the next idle round, up to 64 s. At the daily limit it waits up to 30 minutes on a link that stays up.

**Test:** `TimingLeakTest.answerToAHandshakeStartsNoEarlyRoundOnAWorkerLink`. `ownersMessageStartsNoEarlyRoundWithAStranger` is expected to fail.
