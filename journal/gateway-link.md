# The gateway link

This is the link up to release 0.4.0. [Hubs](gateway-hubs.md) have replaced it, except for the hourly cap.

**Problem.** A link between zones is exempt from the check that stops relays from tunnelling frames, so the host must know that its peer
is a gateway. The network key cannot show that, since every relay has it.

| Option | Why not |
|---|---|
| TLS with certificates | The operator must issue and renew them, and a machine that boots with a wrong clock rejects them |
| TLS with a pre-shared key | The JDK has none; it needs another library |
| A proof inside the encounter | Strangers reach the node's handshake, and spend the cap |
| AES-GCM under HKDF of a shared key and two nonces | Chosen: 18 bytes per frame. The Noise link inside gives forward secrecy |

The others were not built. The price is one key for all gateways, to be replaced by hand after a theft.

A plain daily counter lets a morning's backlog silence a gateway until midnight, so the cap is released hourly. The link's default
keepalive, every 4 s, would by calculation cost 5 MB a day. Passing the cap as a duty cycle stretches it, to at most about 110 s.

**On separate machines** (commit 93e8393). Two machines each ran an enrolled gateway and a phone, in different zones, with default privacy. The link
had a round trip of 700 ms, 100 ms of jitter, 3% loss each way and 1 Mbit/s, and was partitioned for about a minute while one phone sent 100 messages
in 4.5 minutes. The invitation's handshake and all 100 messages arrived, once each. Each gateway counted 0.67 MB.
