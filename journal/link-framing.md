# Link framing and loss recovery

## Problem

A radio encounter moves a few dozen frames of 255 bytes, on a half-duplex channel that loses 5% and
that other links share. The link cannot know when the channel will be its own again, so any
retransmission timeout is either too slow or fires for frames that arrived.

## Options

| Option | Overhead per frame | Outcome |
|---|---|---|
| QUIC-like: 2-byte packet number, stream offset, acknowledgment ranges | about 25 bytes (calculated) | Not built |
| Segments with 7-bit sequence numbers and a 1-byte packet number | 19 bytes, 16 of them the tag | Chosen |
| The same with a tag cut to 8 bytes | 11 bytes | Not built: no library decrypts ChaCha20-Poly1305 with a short tag |
| Retransmit on a timeout | | Not built: a spurious one costs 255 bytes |
| Send a 19-byte probe on a timeout, and retransmit only on the peer's report | | Chosen |

The report names the largest packet number received, so there is no doubt about which transmission
of a segment it answers. It is sent only at a gap or after a probe.

Measured share of record bytes at 5% loss: 0.870 to 0.876, in one or both directions, with bursts of
1 to 16 frames, and also when the real rate is a fifth of the nominal one. The bound for this frame
format is 236/255 x 300/302 x 0.95 = 0.873 (expected value).

The timeout includes 96 frame times because a sender hears nothing during its own burst, which takes
longer still when the channel is shared.

## Efficiency

With 255-byte frames and 300-byte records, records make up 92% of the transmitted bytes without loss, and 87% at 5% loss
(`mvn -Dquick -pl core test -Dtest=LinkTest`).
