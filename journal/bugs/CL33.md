# CL33: one gateway takes every hour's share of a capped hub

- **Found by:** a lead of an independent test of the gateways, by a model. It was confirmed by reading, and not reproduced on daemons.
- **Symptom:** While one gateway has a backlog, the hub refuses the others.
- **Cause:** Uncapped dialers retry at random times, which is fair. But one whose own pause ends dials at the full hour, and uses the hub's share before the others' next attempt, up to 60 s later.
- **Fix:** Every dialer tries at the full hour, and restarts its backoff there, so all are connected while the share lasts. A random delay after a pause was rejected: it delays every message.
- **Cost:** About 6 more attempts an hour while a peer is unreachable. A dialer whose clock is seconds behind the others' still comes late.
- **Test:** GatewayPeerTest (deleted in 2257983c)
